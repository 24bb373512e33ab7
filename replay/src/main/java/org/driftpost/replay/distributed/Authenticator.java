package org.driftpost.replay.distributed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Proves in both directions that the peer holds the token, before any message is parsed. Each side
 * sends the protocol version and a nonce; the client sends an HMAC-SHA-256 of both, and only if
 * that is right the server sends its own. The handler then removes itself.
 */
final class Authenticator extends ByteToMessageDecoder {
  private static final int PROTOCOL_VERSION = 2;
  private static final int HELLO_BYTES = Integer.BYTES + 32;
  private static final int PROOF_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final String token;
  private final boolean client;
  private final CompletableFuture<Void> outcome;
  private final byte[] ownHello = new byte[HELLO_BYTES];
  private byte @Nullable [] peerHello;

  Authenticator(String token, boolean client, CompletableFuture<Void> outcome) {
    this.token = token;
    this.client = client;
    this.outcome = outcome;
    RANDOM.nextBytes(ownHello);
    ByteBuffer.wrap(ownHello).putInt(PROTOCOL_VERSION);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    write(context, ownHello);
    context.fireChannelActive();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws GeneralSecurityException {
    byte[] hello = peerHello;
    if (outcome.isDone()) {
      input.skipBytes(input.readableBytes());
    } else if (hello == null && input.readableBytes() >= HELLO_BYTES) {
      hello = ByteBufUtil.getBytes(input.readSlice(HELLO_BYTES));
      peerHello = hello;
      if (ByteBuffer.wrap(hello).getInt() != PROTOCOL_VERSION) {
        reject("it is not a replay worker of protocol version " + PROTOCOL_VERSION);
      } else if (client) {
        write(context, computeProof(true, ownHello, hello));
      }
    } else if (hello != null && input.readableBytes() >= PROOF_BYTES) {
      if (!MessageDigest.isEqual(
          ByteBufUtil.getBytes(input.readSlice(PROOF_BYTES)),
          computeProof(!client, hello, ownHello))) {
        reject("it holds another token");
        return;
      }
      if (!client) {
        write(context, computeProof(false, ownHello, hello));
      }
      context.pipeline().remove(this);
      outcome.complete(null);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    reject("it closed the connection; check that it holds the same token");
    super.channelInactive(context);
  }

  private void reject(String reason) {
    outcome.completeExceptionally(new IOException(reason));
  }

  private byte[] computeProof(boolean ofClient, byte[] proverHello, byte[] verifierHello)
      throws GeneralSecurityException {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(token.getBytes(StandardCharsets.UTF_8), "HmacSHA256"));
    mac.update((byte) (ofClient ? 1 : 0));
    mac.update(proverHello);
    return mac.doFinal(verifierHello);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  private static void write(ChannelHandlerContext context, byte[] bytes) {
    context.writeAndFlush(Unpooled.wrappedBuffer(bytes));
  }
}
