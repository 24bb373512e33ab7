package org.driftpost.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.core.channel.api.Contact.Problem;
import org.driftpost.core.channel.state.Channel;
import org.driftpost.core.channel.state.Referral;
import org.junit.jupiter.api.Test;

class ReferralMigrationTest extends GroupFixture {
  @Test
  void storeOfRelease030WithAnOverwrittenIntroductionRecovers() {
    TestEndpoint ben = addContact("ben");
    TestEndpoint cai = addContact("cai");
    TestEndpoint dawa = createEndpoint();
    connect(dawa, "dawa", ben, "ben");
    connect(dawa, "dawa", cai, "cai");
    createGroup(false, "cai");
    dawa.getMessenger().introduceContacts("ben", "cai");
    exchangeAll(1);
    Channel pending = cai.endpoint.channels.get("ben");
    pending.setReferral(new Referral(cai.getContact("dawa").id(), new byte[0]));
    cai.endpoint.channels.save(pending);
    cai.store.commit();
    cai.restart();
    setMembers("ben", "cai");
    exchangeAll(2);
    acceptGroup(ben);

    cai.send("ben", "door code");
    exchangeAll(RECEIPT_HOURS);

    assertThat(cai.getContact("ben").problem()).isEqualTo(Problem.REPLACEMENT_REPORTED);
    assertThat(ben.receiveTexts()).isEmpty();
  }
}
