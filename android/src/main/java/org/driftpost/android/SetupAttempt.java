package org.driftpost.android;

import android.net.Uri;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The creation of the node, which outlives the activity that started it.
 *
 * @param backupFile null for an enrollment
 */
public record SetupAttempt(
    CompletableFuture<?> creation, @Nullable Uri backupFile, boolean fromCodeFile) {}
