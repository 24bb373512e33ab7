package org.driftpost.core.gateway;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.driftpost.core.model.MalformedDataException;
import org.driftpost.core.network.FieldReader;
import org.driftpost.core.network.FieldWriter;
import org.driftpost.core.network.NetworkFile;
import org.jspecify.annotations.Nullable;

/** The partial network files, by peer. They outlast a connection, so that a download resumes. */
final class FileDownloads {
  private static final int MAX_TOTAL_BYTES = 2 * NetworkFile.MAX_BYTES;
  private static final int MAX_DOWNLOAD_COUNT = 1024;

  /** A network file, as a peer announces it. */
  record FileOffer(int serialNumber, int newestGeneration, int length) {
    static FileOffer describe(NetworkFile file) {
      return new FileOffer(
          file.getSerialNumber(), file.getKeySchedule().getNewestNumber(), file.getEncodedLength());
    }

    boolean isNewerThan(FileOffer other) {
      return serialNumber == other.serialNumber
          ? newestGeneration > other.newestGeneration
          : serialNumber > other.serialNumber;
    }

    FieldWriter encode(FieldWriter writer) {
      return writer
          .writeUnsigned(serialNumber)
          .writeUnsigned(newestGeneration)
          .writeUnsigned(length);
    }

    static FileOffer decode(FieldReader reader) {
      return new FileOffer(
          reader.readUnsigned("serial number", Integer.MAX_VALUE),
          reader.readUnsigned("generation", Integer.MAX_VALUE),
          reader.readUnsigned("file length", NetworkFile.MAX_BYTES));
    }
  }

  private record Download(FileOffer offer, ByteArrayOutputStream content) {}

  /** Oldest first. */
  private final Map<Long, Download> downloadsByPeer = new LinkedHashMap<>();

  private int totalBytes;

  /** Returns how many bytes of {@code offer} have arrived from the peer. */
  int getOffset(long peerId, FileOffer offer) {
    Download download = downloadsByPeer.get(peerId);
    return download != null && download.offer().equals(offer) ? download.content().size() : 0;
  }

  /**
   * Appends the part at {@code offset}, and returns the file if that completes it.
   *
   * @throws MalformedDataException if the part is not the next one
   */
  byte @Nullable [] addPart(long peerId, FileOffer offer, int offset, byte[] part) {
    if (offset != getOffset(peerId, offer) || part.length > offer.length() - offset) {
      throw new MalformedDataException("a network file's part has the wrong offset " + offset);
    }
    if (offset == 0) {
      removeDownload(peerId);
    }
    ByteArrayOutputStream content =
        downloadsByPeer
            .computeIfAbsent(peerId, id -> new Download(offer, new ByteArrayOutputStream()))
            .content();
    content.write(part, 0, part.length);
    totalBytes += part.length;
    if (content.size() == offer.length()) {
      removeDownload(peerId);
      return content.toByteArray();
    }
    while (totalBytes > MAX_TOTAL_BYTES || downloadsByPeer.size() > MAX_DOWNLOAD_COUNT) {
      removeDownload(downloadsByPeer.keySet().iterator().next());
    }
    return null;
  }

  /** Removes the parts of files that are no newer than {@code installed}. */
  void removeOutdated(NetworkFile installed) {
    for (Map.Entry<Long, Download> entry : new ArrayList<>(downloadsByPeer.entrySet())) {
      if (!entry.getValue().offer().isNewerThan(FileOffer.describe(installed))) {
        removeDownload(entry.getKey());
      }
    }
  }

  private void removeDownload(long peerId) {
    Download removed = downloadsByPeer.remove(peerId);
    totalBytes -= removed == null ? 0 : removed.content().size();
  }
}
