import { hasTranslation, translate } from '../i18n.js';

/** A refusal or an outage. `code` is the API's error code, or one of the page's own. */
export class ApiError extends Error {
  constructor(code) {
    super(`request failed with code ${code}`);
    this.code = code;
  }
}

/** Returns whether `error` means that the node could not be asked, rather than that it refused. */
export function isOutage(error) {
  return ['unavailable', 'unauthorized'].includes(error.code);
}

/** Returns whether `error` means that the request changed nothing. */
export function isRefusal(error) {
  return !isOutage(error) && !['internal', 'internal_partial', 'storage_failed'].includes(error.code);
}

/** Returns the user's text for a failure. The API's own messages are English and technical. */
export function describeError(error) {
  if (!(error instanceof ApiError)) {
    console.error(error);
  }
  const key = `error.${error.code}`;
  return translate(hasTranslation(key) ? key : 'error.other');
}

/** A `catch` handler for background requests, which the next refresh repeats. */
export function ignoreApiError(error) {
  if (!(error instanceof ApiError)) {
    throw error;
  }
}
