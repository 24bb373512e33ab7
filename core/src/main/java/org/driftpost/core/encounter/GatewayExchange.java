package org.driftpost.core.encounter;

import java.nio.ByteBuffer;
import org.driftpost.core.encounter.wire.Batch;
import org.driftpost.core.encounter.wire.CustodyOffer;
import org.driftpost.core.encounter.wire.RecordKind;
import org.driftpost.core.envelope.Envelope;
import org.driftpost.core.envelope.Vaccine;
import org.driftpost.core.policy.GatewayCustody;
import org.driftpost.core.policy.GatewayPeerState;
import org.jspecify.annotations.Nullable;

/** What follows the claims between two gateways: each sends its queue, and acknowledges. */
final class GatewayExchange implements Round {
  private final NodeParts node;
  private final GatewayCustody custody;
  private final GatewayPeerState peer;
  private final CustodySender sender;
  private final CustodyReceiver receiver;

  GatewayExchange(
      LinkSession session, int roundNumber, GatewayCustody custody, ByteBuffer peerRoutes) {
    this.custody = custody;
    node = session.node();
    LinkHistory history = session.history();
    GatewayCustody.Plan plan =
        custody.planRound(session.link(), peerRoutes, history.getGatewayPeer());
    peer = plan.peer();
    history.setGatewayPeer(peer);
    if (plan.hasNewRoute()) {
      node.receiver().handleChange();
    }
    sender = new CustodySender(session, roundNumber, peer, plan.queue());
    receiver = new CustodyReceiver(session, roundNumber, custody, peer);
  }

  @Override
  public void handleRecord(byte kind, ByteBuffer body) {
    switch (kind) {
      case RecordKind.CUSTODY_OFFER -> receiver.handleOffer(CustodyOffer.decode(body));
      case RecordKind.OFFER_ANSWER -> sender.handleAnswer(body);
      case RecordKind.COPIES -> receiver.handleCopies(Batch.decodeCopies(body));
      case RecordKind.CUSTODY_ACKNOWLEDGMENT -> {
        for (long address : RecordKind.readLongs(body)) {
          custody.handleAcknowledgment(peer, address);
        }
      }
      case RecordKind.DECLINED -> {
        for (long address : RecordKind.readLongs(body)) {
          peer.markDeclined(address);
        }
      }
      case RecordKind.VACCINES -> {
        while (body.hasRemaining()) {
          node.receiver().applyVaccine(RecordKind.readBytes(body, Vaccine.BYTES), 0);
        }
      }
      default -> {}
    }
  }

  @Override
  public void handleLostRecord(byte kind, ByteBuffer body) {
    if (kind == RecordKind.COPIES) {
      Batch batch = Batch.decodeCopies(body);
      for (int offset : batch.offsets()) {
        peer.markLost(Envelope.getAddress(batch.buffer(), offset));
      }
    } else if (kind == RecordKind.CUSTODY_ACKNOWLEDGMENT || kind == RecordKind.DECLINED) {
      for (long address : RecordKind.readLongs(body)) {
        peer.addAwaited(address);
      }
    }
  }

  @Override
  public byte @Nullable [] pollUrgent() {
    return receiver.pollRecord();
  }

  @Override
  public byte @Nullable [] pollBulk() {
    return sender.pollRecord();
  }

  @Override
  public boolean isComplete() {
    return sender.isComplete();
  }
}
