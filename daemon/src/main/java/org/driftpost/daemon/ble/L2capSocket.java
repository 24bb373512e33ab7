package org.driftpost.daemon.ble;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.driftpost.host.ble.ThreadedChannel;
import org.jspecify.annotations.Nullable;

/** A Linux LE L2CAP socket, which neither the JDK nor BlueZ's D-Bus API offers. Thread-safe. */
final class L2capSocket implements ThreadedChannel.BlockingSocket {
  private static final int SOCK_SEQPACKET = 5;
  private static final int SHUT_RDWR = 2;
  private static final int BACKLOG = 4;
  private static final CLibrary LIBC = Native.load("c", CLibrary.class);

  private interface CLibrary extends Library {

    int socket(int domain, int type, int protocol) throws LastErrorException;

    int bind(int descriptor, byte[] address, int length) throws LastErrorException;

    int listen(int descriptor, int backlog) throws LastErrorException;

    int accept(int descriptor, byte[] address, int[] length) throws LastErrorException;

    int connect(int descriptor, byte[] address, int length) throws LastErrorException;

    NativeLong read(int descriptor, byte[] buffer, NativeLong length) throws LastErrorException;

    NativeLong write(int descriptor, byte[] buffer, NativeLong length) throws LastErrorException;

    int shutdown(int descriptor, int how);

    int close(int descriptor);
  }

  private final int descriptor;

  /** {@code preparation} runs on the connecting thread, before the connect. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Dial(byte[] address, Runnable preparation) {}

  /** Null unless this side has to connect. */
  private final @Nullable Dial dial;

  private final Runnable closeListener;

  /** The calls in progress, and 1 until {@link #close}. No call may see the descriptor reused. */
  private int referenceCount = 1;

  private boolean closed;

  private L2capSocket(int descriptor, @Nullable Dial dial, Runnable closeListener) {
    this.descriptor = descriptor;
    this.dial = dial;
    this.closeListener = closeListener;
  }

  static L2capSocket openListener(BluetoothAddress local, int psm) throws IOException {
    L2capSocket socket = new L2capSocket(openDescriptor(), null, () -> {});
    socket.bind(local.toSocketAddress(psm));
    socket.callOrClose(() -> LIBC.listen(socket.descriptor, BACKLOG));
    return socket;
  }

  /**
   * Returns a socket whose {@link #connect} runs {@code preparation}, and then reaches {@code
   * peer}.
   */
  static L2capSocket openClient(
      BluetoothAddress local,
      BluetoothAddress peer,
      int psm,
      Runnable preparation,
      Consumer<BluetoothAddress> closeListener)
      throws IOException {
    L2capSocket socket =
        new L2capSocket(
            openDescriptor(),
            new Dial(peer.toSocketAddress(psm), preparation),
            () -> closeListener.accept(peer));
    socket.bind(local.toSocketAddress(0));
    return socket;
  }

  /** Waits for a peer, whose address {@code closeListener} gets when the new socket closes. */
  L2capSocket accept(Consumer<BluetoothAddress> closeListener) throws IOException {
    byte[] peer = new byte[BluetoothAddress.SOCKADDR_L2_BYTES];
    int accepted = callOrClose(() -> LIBC.accept(descriptor, peer, new int[] {peer.length}));
    return new L2capSocket(
        accepted, null, () -> closeListener.accept(BluetoothAddress.fromSocketAddress(peer)));
  }

  synchronized boolean isClosed() {
    return closed;
  }

  @Override
  public void connect() throws IOException {
    if (dial != null) {
      dial.preparation.run();
      byte[] address = dial.address;
      callOrClose(() -> LIBC.connect(descriptor, address, address.length));
    }
  }

  @Override
  public int read(byte[] buffer) throws IOException {
    return callOrClose(
        () -> LIBC.read(descriptor, buffer, new NativeLong(buffer.length)).intValue());
  }

  @Override
  public void write(byte[] bytes) throws IOException {
    callOrClose(() -> LIBC.write(descriptor, bytes, new NativeLong(bytes.length)).intValue());
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      // Unlike close, shutdown ends the calls that are blocked on the socket.
      LIBC.shutdown(descriptor, SHUT_RDWR);
      releaseDescriptor();
      closeListener.run();
    }
  }

  private static int openDescriptor() throws IOException {
    return callNative(() -> LIBC.socket(BluetoothAddress.AF_BLUETOOTH, SOCK_SEQPACKET, 0));
  }

  private void bind(byte[] address) throws IOException {
    callOrClose(() -> LIBC.bind(descriptor, address, address.length));
  }

  private int callOrClose(IntSupplier call) throws IOException {
    retainDescriptor();
    try {
      return callNative(call);
    } catch (IOException e) {
      close();
      throw e;
    } finally {
      releaseDescriptor();
    }
  }

  private static int callNative(IntSupplier call) throws IOException {
    try {
      return call.getAsInt();
    } catch (LastErrorException e) {
      throw new IOException("L2CAP socket: " + e.getMessage(), e);
    }
  }

  private synchronized void retainDescriptor() throws IOException {
    if (closed) {
      throw new IOException("the L2CAP socket is closed");
    }
    referenceCount++;
  }

  private synchronized void releaseDescriptor() {
    if (--referenceCount == 0) {
      LIBC.close(descriptor);
    }
  }
}
