# PL6: a controller with legacy advertising fell silent after a connection, and waited to be dialed

Such a phone now knows that it does not advertise, and dials: see [PL5](PL5.md).
