/**
 * Every call that Android API 26 lacks, in one class for each API level. A caller checks {@code
 * Build.VERSION.SDK_INT} first. ApkIT checks all other code against API 26.
 */
package org.driftpost.android.compat;
