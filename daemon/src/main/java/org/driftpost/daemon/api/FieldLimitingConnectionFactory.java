package org.driftpost.daemon.api;

import org.eclipse.jetty.http.HttpException;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Connection;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.internal.HttpConnection;

/**
 * Limits the header and trailer fields of a request. Jetty limits only their bytes, and the objects
 * of a short field take over ten times its size.
 */
final class FieldLimitingConnectionFactory extends HttpConnectionFactory {
  static final int MAX_FIELD_COUNT = 100;

  FieldLimitingConnectionFactory(HttpConfiguration configuration) {
    super(configuration);
  }

  @Override
  public Connection newConnection(Connector connector, EndPoint endPoint) {
    HttpConnection connection =
        new FieldLimitingConnection(getHttpConfiguration(), connector, endPoint);
    connection.setTransferEncodingChunkMaxLength(getTransferEncodingChunkMaxLength());
    return configure(connection, connector, endPoint);
  }

  private static final class FieldLimitingConnection extends HttpConnection {
    FieldLimitingConnection(
        HttpConfiguration configuration, Connector connector, EndPoint endPoint) {
      super(configuration, connector, endPoint);
    }

    @Override
    protected RequestHandler newRequestHandler() {
      return new RequestHandler() {
        private int fieldCount;

        @Override
        public void messageBegin() {
          fieldCount = 0;
          super.messageBegin();
        }

        @Override
        public void parsedHeader(HttpField field) {
          countField();
          super.parsedHeader(field);
        }

        @Override
        public void parsedTrailer(HttpField field) {
          countField();
          super.parsedTrailer(field);
        }

        private void countField() {
          if (++fieldCount > MAX_FIELD_COUNT) {
            throw new HttpException.RuntimeException(
                HttpStatus.REQUEST_HEADER_FIELDS_TOO_LARGE_431);
          }
        }
      };
    }
  }
}
