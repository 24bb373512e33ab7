<?xml version="1.0" encoding="utf-8"?>
<!-- From Android 12, allowBackup="false" no longer stops a transfer to a new phone. -->
<data-extraction-rules>
  <device-transfer>
    <exclude domain="root" path="."/>
    <exclude domain="sharedpref" path="."/>
  </device-transfer>
</data-extraction-rules>
