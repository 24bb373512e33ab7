package org.driftpost.android.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.util.Arrays;
import org.driftpost.android.FakeKeystore;
import org.driftpost.android.PhoneRule;
import org.junit.Rule;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;

@RunWith(RobolectricTestRunner.class)
public class KeystoreKeyWrapperTest {
  @Rule public final PhoneRule phones = new PhoneRule();

  private final KeystoreKeyWrapper wrapper = new KeystoreKeyWrapper("store-");

  @Test
  public void oldKeyFileWorksUntilNewOneIsStoredAndThenNeverAgain() throws IOException {
    byte[] oldFile = wrapper.wrap(new byte[] {1});
    byte[] newFile = wrapper.wrap(new byte[] {2});
    assertThat(wrapper.unwrap(oldFile)).containsExactly(1);

    wrapper.handleStored(newFile);

    assertThat(wrapper.unwrap(newFile)).containsExactly(2);
    assertThatIOException().isThrownBy(() -> wrapper.unwrap(oldFile));
  }

  @Test
  public void damagedKeyFileIsRefused() throws IOException {
    byte[] file = wrapper.wrap(new byte[32]);
    for (int index = 0; index < file.length; index++) {
      byte[] flipped = file.clone();
      flipped[index] ^= 1;
      byte[] truncated = Arrays.copyOf(file, index);
      assertThatIOException().isThrownBy(() -> wrapper.unwrap(flipped));
      assertThatIOException().isThrownBy(() -> wrapper.unwrap(truncated));
    }
  }

  @Test
  public void uncheckedKeystoreFailureBecomesIoException() throws IOException {
    byte[] file = wrapper.wrap(new byte[32]);
    FakeKeystore.failing = true;

    assertThatIOException().isThrownBy(() -> wrapper.wrap(new byte[32]));
    assertThatIOException().isThrownBy(() -> wrapper.unwrap(file));
  }
}
