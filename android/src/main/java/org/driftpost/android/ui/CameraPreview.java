package org.driftpost.android.ui;

import android.content.Context;
import android.hardware.Camera;
import android.view.SurfaceHolder;
import android.view.SurfaceView;
import com.google.zxing.BinaryBitmap;
import com.google.zxing.PlanarYUVLuminanceSource;
import com.google.zxing.ReaderException;
import com.google.zxing.Result;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.multi.qrcode.QRCodeMultiReader;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shows the camera in portrait while it is visible, and tries its frames for a QR code. The old
 * camera API works on every phone, and delivers frames in one call.
 */
@SuppressWarnings("deprecation")
final class CameraPreview extends SurfaceView implements SurfaceHolder.Callback {
  /** Enough for a code on another phone's screen, and quick to search. */
  private static final int PREFERRED_WIDTH = 1024;

  private static final int PREFERRED_HEIGHT = 768;

  private final Consumer<String> textListener;
  private final Runnable failureListener;
  private @Nullable Camera camera;
  private int frameWidth = PREFERRED_WIDTH;
  private int frameHeight = PREFERRED_HEIGHT;

  /** Both listeners run on the main thread. */
  CameraPreview(Context context, Consumer<String> textListener, Runnable failureListener) {
    super(context);
    this.textListener = textListener;
    this.failureListener = failureListener;
    getHolder().addCallback(this);
  }

  @Override
  protected void onMeasure(int widthSpec, int heightSpec) {
    int width = MeasureSpec.getSize(widthSpec);
    setMeasuredDimension(width, width * frameWidth / frameHeight);
  }

  @Override
  public void surfaceCreated(SurfaceHolder holder) {
    try {
      startCamera(holder);
    } catch (IOException | RuntimeException e) {
      // The API reports a missing, busy or disabled camera by a plain RuntimeException.
      surfaceDestroyed(holder);
      post(failureListener);
    }
  }

  @Override
  public void surfaceChanged(SurfaceHolder holder, int format, int width, int height) {}

  @Override
  public void surfaceDestroyed(SurfaceHolder holder) {
    if (camera != null) {
      camera.release();
      camera = null;
    }
  }

  private void startCamera(SurfaceHolder holder) throws IOException {
    // The first camera is the rear one, if the phone has one.
    Camera opened = Camera.open(0);
    camera = opened;
    Camera.Parameters parameters = opened.getParameters();
    Camera.Size size =
        Collections.min(
            parameters.getSupportedPreviewSizes(),
            Comparator.comparingInt(
                option ->
                    Math.abs(option.width - PREFERRED_WIDTH)
                        + Math.abs(option.height - PREFERRED_HEIGHT)));
    frameWidth = size.width;
    frameHeight = size.height;
    parameters.setPreviewSize(frameWidth, frameHeight);
    String focusMode = Camera.Parameters.FOCUS_MODE_CONTINUOUS_PICTURE;
    if (parameters.getSupportedFocusModes().contains(focusMode)) {
      parameters.setFocusMode(focusMode);
    }
    opened.setParameters(parameters);
    Camera.CameraInfo info = new Camera.CameraInfo();
    Camera.getCameraInfo(0, info);
    boolean front = info.facing == Camera.CameraInfo.CAMERA_FACING_FRONT;
    opened.setDisplayOrientation(front ? (360 - info.orientation) % 360 : info.orientation);
    opened.setPreviewDisplay(holder);
    opened.startPreview();
    requestLayout();
    requestFrame();
  }

  private void requestFrame() {
    if (camera != null) {
      camera.setOneShotPreviewCallback(
          (frame, source) ->
              ForkJoinPool.commonPool().execute(() -> decodeFrame(frame, frameWidth, frameHeight)));
    }
  }

  /** {@code frame} starts with its luminance plane. */
  private void decodeFrame(byte[] frame, int width, int height) {
    var source = new PlanarYUVLuminanceSource(frame, width, height, 0, 0, width, height, false);
    try {
      // The reader of single codes gives up where the data resembles a finder pattern.
      Result[] codes =
          new QRCodeMultiReader().decodeMultiple(new BinaryBitmap(new HybridBinarizer(source)));
      post(codes.length == 0 ? this::requestFrame : () -> textListener.accept(codes[0].getText()));
    } catch (ReaderException e) {
      post(this::requestFrame);
    }
  }
}
