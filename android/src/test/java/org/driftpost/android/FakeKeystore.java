package org.driftpost.android;

import android.security.keystore.KeyGenParameterSpec;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.Key;
import java.security.KeyStoreSpi;
import java.security.Provider;
import java.security.ProviderException;
import java.security.SecureRandom;
import java.security.Security;
import java.security.cert.Certificate;
import java.security.spec.AlgorithmParameterSpec;
import java.util.Collections;
import java.util.Date;
import java.util.Enumeration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.KeyGeneratorSpi;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/** The AndroidKeyStore provider, which Robolectric lacks, with its keys in memory. */
public final class FakeKeystore extends Provider {
  public static final Map<String, SecretKey> KEYS = new ConcurrentHashMap<>();

  /** Makes each use of a key fail as a vendor's Keystore can. */
  public static volatile boolean failing;

  private static final long serialVersionUID = 1;
  private static final String NAME = "AndroidKeyStore";

  @SuppressWarnings("deprecation") // Android has only this constructor.
  private FakeKeystore() {
    super(NAME, 1.0, "");
    put("KeyStore." + NAME, Store.class.getName());
    put("KeyGenerator.AES", Generator.class.getName());
  }

  /** Installs an empty key store. */
  static void install() {
    KEYS.clear();
    failing = false;
    Security.removeProvider(NAME);
    Security.addProvider(new FakeKeystore());
  }

  private static void checkWorking() {
    if (failing) {
      throw new ProviderException("Keystore operation failed");
    }
  }

  public static final class Generator extends KeyGeneratorSpi {
    private KeyGenParameterSpec specification;

    @Override
    protected void engineInit(AlgorithmParameterSpec parameters, SecureRandom random) {
      specification = (KeyGenParameterSpec) parameters;
    }

    @Override
    protected void engineInit(SecureRandom random) {}

    @Override
    protected void engineInit(int keyBits, SecureRandom random) {}

    @Override
    protected SecretKey engineGenerateKey() {
      checkWorking();
      byte[] bytes = new byte[specification.getKeySize() / Byte.SIZE];
      new SecureRandom().nextBytes(bytes);
      SecretKey key = new SecretKeySpec(bytes, "AES");
      KEYS.put(specification.getKeystoreAlias(), key);
      return key;
    }
  }

  public static final class Store extends KeyStoreSpi {
    @Override
    public Key engineGetKey(String alias, char[] password) {
      checkWorking();
      return KEYS.get(alias);
    }

    @Override
    public void engineDeleteEntry(String alias) {
      KEYS.remove(alias);
    }

    @Override
    public Enumeration<String> engineAliases() {
      return Collections.enumeration(KEYS.keySet());
    }

    @Override
    public void engineLoad(InputStream input, char[] password) {}

    @Override
    public Certificate[] engineGetCertificateChain(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Certificate engineGetCertificate(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Date engineGetCreationDate(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineSetKeyEntry(String alias, Key key, char[] password, Certificate[] chain) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineSetKeyEntry(String alias, byte[] key, Certificate[] chain) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineSetCertificateEntry(String alias, Certificate certificate) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean engineContainsAlias(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public int engineSize() {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean engineIsKeyEntry(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean engineIsCertificateEntry(String alias) {
      throw new UnsupportedOperationException();
    }

    @Override
    public String engineGetCertificateAlias(Certificate certificate) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void engineStore(OutputStream output, char[] password) {
      throw new UnsupportedOperationException();
    }
  }
}
