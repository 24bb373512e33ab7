package org.driftpost.core.channel;

import java.util.Map;

/** Loads the components of the channel layer and connects them. */
final class Components {
  final Services services;
  final Channels channels;
  final Identity identity;
  final Inbox inbox;
  final Outbox outbox;
  final AddressTable addresses;
  final Handshaker handshaker;
  final Introductions introductions;
  final Transmitter transmitter;
  final Receiver receiver;
  final Scheduler scheduler;
  final Maintenance maintenance;

  Components(Services services, boolean create) {
    this.services = services;
    channels = new Channels(services);
    identity = new Identity(services, create, channels);
    Map<Long, Channel> channelsById = channels.indexById();
    inbox = new Inbox(services, identity, channelsById);
    outbox = new Outbox(services, channelsById);
    addresses = new AddressTable(services, channels);
    handshaker = new Handshaker(services, identity, channels);
    introductions = new Introductions(services, identity, channels, handshaker);
    transmitter = new Transmitter(services, channels, inbox, outbox);
    receiver =
        new Receiver(
            services, identity, channels, addresses, inbox, outbox, handshaker, introductions);
    scheduler = new Scheduler(services, channels, outbox, transmitter, handshaker);
    maintenance = new Maintenance(services, identity, channels, inbox, outbox, handshaker);
  }
}
