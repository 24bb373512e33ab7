# Shrink only. ApkIT runs the dex through dex2jar, which cannot translate inlined constructors.
-dontoptimize
-dontobfuscate
-keepattributes SourceFile,LineNumberTable,RuntimeVisibleAnnotations

# The chat page calls these by name.
-keepclassmembers class * {
  @android.webkit.JavascriptInterface <methods>;
}

# EnumSet and EnumMap find an enum's constants by reflection.
-keepclassmembers enum * {
  public static **[] values();
}
