package org.driftpost.host.udp;

import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.driftpost.core.model.MalformedDataException;

/** Converts between socket addresses and the text {@code HOST:PORT}. */
public final class SocketAddresses {
  private static final Pattern FORMAT = Pattern.compile("(\\[.+]|[^:\\s]+):(\\d{1,5})");
  private static final Pattern IP_LITERAL = Pattern.compile("\\[.+]|[\\d.]+");
  private static final int MAX_PORT = 65535;

  private SocketAddresses() {}

  /** Parses {@code text} without a lookup. An IPv6 host is in brackets. */
  private static InetSocketAddress parseUnresolved(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > MAX_PORT) {
      throw new MalformedDataException(
          "'" + text + "' is not HOST:PORT with a port of at most " + MAX_PORT);
    }
    return InetSocketAddress.createUnresolved(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }

  /** Parses and resolves {@code text}. */
  public static InetSocketAddress parse(String text) {
    InetSocketAddress parsed = parseUnresolved(text);
    InetSocketAddress address = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    if (address.isUnresolved()) {
      throw new MalformedDataException("cannot resolve the host of '" + text + "'");
    }
    return address;
  }

  /** Parses {@code text}, and leaves a host name unresolved, unlike an IP address. */
  public static InetSocketAddress parseDeferred(String text) {
    InetSocketAddress parsed = parseUnresolved(text);
    return IP_LITERAL.matcher(parsed.getHostString()).matches() ? parse(text) : parsed;
  }

  public static String format(InetSocketAddress address) {
    if (address.isUnresolved()) {
      return address.getHostString() + ":" + address.getPort();
    }
    String host = address.getAddress().getHostAddress();
    return (address.getAddress() instanceof Inet6Address ? "[" + host + "]" : host)
        + ":"
        + address.getPort();
  }
}
