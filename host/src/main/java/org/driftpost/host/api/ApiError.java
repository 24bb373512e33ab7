package org.driftpost.host.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.model.RefusedException;
import org.driftpost.core.model.StorageException;

/** A failed request: its HTTP status, a stable code for programs, and a sentence for the user. */
public final class ApiError extends RuntimeException {
  static final int INTERNAL_STATUS_CODE = 500;

  private static final long serialVersionUID = 1;

  private final int statusCode;
  private final String code;

  public ApiError(int statusCode, String code, String message) {
    super(message);
    this.statusCode = statusCode;
    this.code = code;
  }

  /** Classifies what a handler threw. The message of a bug could hold private values. */
  public static ApiError convertException(Exception exception) {
    String message = String.valueOf(exception.getMessage());
    if (exception instanceof ApiError error) {
      return error;
    } else if (exception instanceof MalformedDataException malformed) {
      return new ApiError(400, malformed.getCode(), message);
    } else if (exception instanceof RefusedException refusal) {
      return new ApiError(409, refusal.getCode(), message);
    } else if (exception instanceof StorageException) {
      Throwable cause = exception.getCause();
      String reason = cause == null ? "" : String.valueOf(cause.getMessage());
      return new ApiError(
          507, "storage_failed", message.contains(reason) ? message : message + ": " + reason);
    } else if (exception instanceof PartialRequestException) {
      return new ApiError(INTERNAL_STATUS_CODE, "internal_partial", message);
    } else if (exception instanceof RuntimeException) {
      return new ApiError(
          INTERNAL_STATUS_CODE, "internal", "internal error; the log has the details");
    }
    return new ApiError(503, "unavailable", message);
  }

  /** As any other IOException, this would be 503, which the page takes for an outage. */
  public static ApiError convertBackupFailure(IOException exception) {
    return new ApiError(507, "storage_failed", "cannot save the backup: " + exception);
  }

  public int getStatusCode() {
    return statusCode;
  }

  public String getCode() {
    return code;
  }

  /** Returns whether the request was at fault or was refused, so that it changed nothing. */
  public boolean isRefusal() {
    return statusCode < 500;
  }

  public ObjectNode toJson() {
    return Json.createObject().put("error", getMessage()).put("code", code);
  }
}
