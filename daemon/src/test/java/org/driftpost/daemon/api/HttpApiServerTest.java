package org.driftpost.daemon.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.driftpost.host.api.ApiError;
import org.junit.jupiter.api.Test;

class HttpApiServerTest {
  @Test
  void requestThatAStoppingServerAbortsIsUnavailable() {
    ApiError error = HttpApiServer.convertJettyStatus(500);

    assertThat(error.getStatusCode()).isEqualTo(503);
    assertThat(error.toJson().path("code").asText()).isEqualTo("unavailable");
  }
}
