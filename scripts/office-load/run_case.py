#!/usr/bin/env python3
"""Measures a real office or dispatcher daemon at its documented sizes. Linux only.

usage: run_case.py roll-out [STAFF_COUNT] | supervisor | full-store | team | backlog
"""
import base64
import os
import random
import sys
import time

from harness import (APP_STORAGE_BYTES, HOUR_SECONDS, NETWORK_DIRECTORY, Daemon, PhoneHost, StallMonitor, advance_clock, advance_to_hour,
                     create_network, create_office, get_position, get_service_java_options, install_clock, print_progress, require, run_command,
                     sync_staff, use_cards)

TEAM_SIZE = 18
LIST_SIZE = 4000
WORDS = ("please visit the clinic school water pump road bridge market tomorrow morning and report how many families need rice seed "
         "medicine blankets before friday because supplies from district arrive late this week").split()


def create_team_rows(staff_count, list_size=0):
    """The first worker of each team supervises the others."""
    return [(f"W{index}", f"Worker {index}", f"Village {index // 133}", f"Team {index // TEAM_SIZE}",
             f"W{index - index % TEAM_SIZE}" if index % TEAM_SIZE else "", "All" if index < list_size else "") for index in range(staff_count)]


def count_unused_cards(office):
    return sum(row["card"] is not None for row in office.call_api("GET", "/v1/staff"))


def wait_until_idle(daemon):
    """Returns once the event loop has used under half of a second's CPU time."""
    cpu_seconds = float("-inf")
    while daemon.get_loop_cpu_seconds() - cpu_seconds > 0.5:
        cpu_seconds = daemon.get_loop_cpu_seconds()
        time.sleep(1)


def deliver_cards(office, host, phones, cards, cards_per_carrier):
    """Closes each carrier after its visit, since the host has no heap for all of them."""
    for start in range(0, len(phones), 3 * cards_per_carrier):
        for carrier, _ in use_cards(host, phones[start:start + 3 * cards_per_carrier], cards, cards_per_carrier):
            carrier.visit_daemon(office)
            carrier.run_step(carrier.create_close())
            require(office.is_running(), "the office has exited: " + office.log_path.read_text())


def measure_reports(label, office, host, visitors):
    """Links all `visitors` to the office at once, each with one report."""
    for phone in visitors:
        phone.send_message("Office", f"Report of {phone.name}")
    with StallMonitor(office) as monitor:
        host.run_jobs([[phone.create_visit(office, 30, 1)] for phone in visitors], len(visitors))
        wait_until_idle(office)
    print_progress(f"{label}: {len(office.receive_texts())} of {len(visitors)} reports; {monitor}")


def run_roll_out(staff_count="40000"):
    """All staff use their cards. The office has the default heap of a computer with 2 GB, and then runs for five days."""
    install_clock()
    advance_to_hour(7)
    create_network(2)
    office = create_office(get_service_java_options(2048))
    office.start_daemon()
    rows = create_team_rows(int(staff_count), LIST_SIZE)
    with StallMonitor(office) as monitor:
        cards = sync_staff(office, rows)
    print_progress(f"staff sync, and listing the cards: {monitor}")
    host = PhoneHost("4g")
    phones = host.create_phones([row[0] for row in rows])
    with StallMonitor(office) as monitor:
        deliver_cards(office, host, phones, cards, 198)
    print_progress(f"roll-out: {count_unused_cards(office)} cards unused; heap {office.measure_heap_megabytes()} MB; {monitor}")
    measure_reports("32 visitors", office, host, phones[:32])
    print_progress(f"heap {office.measure_heap_megabytes()} MB")
    for hour_count in (6, 6, 6, 102):
        advance_clock(hour_count * HOUR_SECONDS, waits=False)
        measure_reports(f"{hour_count} h later", office, host, phones[:2])
    run_command("network", "update", "--set=price_factor=0.9", "--network-dir", NETWORK_DIRECTORY)
    with StallMonitor(office) as monitor:
        office.run_command("network", "install", NETWORK_DIRECTORY / "network.dpn")
        wait_until_idle(office)
    print_progress(f"network update: {monitor}")
    office.stop_daemon()
    start_time = time.monotonic()
    office.start_daemon()
    print_progress(f"the restarted daemon answers after {time.monotonic() - start_time:.1f} s")
    measure_reports("after the restart", office, host, phones[:2])
    print_progress(f"heap {office.measure_heap_megabytes()} MB")


def measure_last_cards(host, supervisor_count):
    """Returns the event loop's CPU seconds for the last 100 cards of 1,000 workers, whose supervisors are connected."""
    office = create_office(get_service_java_options(4096), f"office{supervisor_count}")
    office.start_daemon()
    rows = [(f"W{index}", f"Worker {index}", "Ridge", "", f"S{index % supervisor_count}", "") for index in range(1000)]
    rows += [(f"S{index}", f"Supervisor {index}", "Ridge", "", "", "") for index in range(supervisor_count)]
    cards = sync_staff(office, rows)
    phones = host.create_phones([row[0] for row in rows])
    deliver_cards(office, host, phones[:99:-1], cards, 100)
    (carrier, _), = use_cards(host, phones[:100], cards)
    wait_until_idle(office)
    start_cpu_seconds = office.get_loop_cpu_seconds()
    with StallMonitor(office) as monitor:
        for _ in range(4):
            if carrier.visit_daemon(office, 60, 1)[0] >= 0:
                break
    cpu_seconds = office.get_loop_cpu_seconds() - start_cpu_seconds
    print_progress(f"{supervisor_count} supervisors: {cpu_seconds:.2f} s of CPU, {count_unused_cards(office)} cards unused; {monitor}")
    office.stop_daemon()
    return cpu_seconds


def run_supervisor():
    create_network(2)
    host = PhoneHost("2g")
    print_progress(f"one supervisor takes {measure_last_cards(host, 1) / measure_last_cards(host, 50):.1f} times as long")


def create_random_text():
    return base64.b85encode(os.urandom(168)).decode()


def run_full_store():
    """9,000 staff in the default capacity of a computer with 512 MB. Reports and replies fill it, and then come alarms."""
    create_network(2)
    office = create_office(get_service_java_options(512))
    office.java_options = "-Xmx512m"
    office.start_daemon()
    rows = create_team_rows(9000)
    cards = sync_staff(office, rows)
    host = PhoneHost()
    phones = host.create_phones([row[0] for row in rows])
    deliver_cards(office, host, phones, cards, 100)
    writers, alarm_senders = phones[:20], phones[20:60]
    host.run_jobs([[phone.create_visit(office, 20), phone.create_close()] for phone in writers + alarm_senders])
    sent_count = received_count = 0
    with StallMonitor(office) as monitor:
        for round_index in range(22):
            batch_count = 8 if round_index < 10 else 0
            office.execute_batch("/v1/messages", [{"staff_id": phone.name, "text": create_random_text()}
                                                  for phone in writers for _ in range(250 if batch_count else 0)])
            host.run_jobs([[*(phone.create_request("POST", "/v1/batch", path="/v1/messages",
                                                   requests=[{"to": "Office", "text": create_random_text()} for _ in range(50)])
                              for _ in range(batch_count)), phone.create_visit(office, 10, 0.3 if batch_count else 1.5)] for phone in writers], 4)
            sent_count += len(writers) * batch_count * 50
            received_count += len(office.receive_texts())
            if not batch_count and received_count == sent_count:
                break
        for phone in alarm_senders:
            phone.send_message("Office", f"Landslide at the house of {phone.name}", alarm=True, **get_position(0))
        host.run_jobs([[phone.create_visit(office, 10, 1)] for phone in alarm_senders], 4)
    alarm_count = office.get_status()["inbox"]["open_alarm_count"]
    print_progress(f"{received_count} of {sent_count} reports, {alarm_count} of {len(alarm_senders)} alarms; {monitor}")


def run_team():
    """60 members join a team whose log has about 680 facts."""
    create_network(2)
    creator = Daemon("creator", init_options=["--storage-bytes", APP_STORAGE_BYTES], java_options="-Xmx256m")
    creator.start_daemon()
    host = PhoneHost("1g")
    phones = connect_phones(creator, host, 63)
    names = [phone.name for phone in phones]
    creator.call_api("POST", "/v1/groups", name="Team", members=names[:2])
    for change_index in range(340):
        creator.call_api("PUT", "/v1/groups", name="Team", members=[names[0], names[2 - change_index % 2]])
    host.run_jobs([[phone.create_visit(creator, 20, 1)] for phone in phones[:3]])
    with StallMonitor(creator) as monitor:
        creator.call_api("PUT", "/v1/groups", name="Team", members=names[:2] + names[3:])
        wait_until_idle(creator)
    print_progress(f"adding 60 members: {monitor}")


def connect_phones(daemon, host, count):
    phones = host.create_phones([f"worker{index}" for index in range(count)])
    for phone in phones:
        daemon.invite_contact(phone)
    host.run_jobs([[phone.create_visit(daemon, 20)] for phone in phones], 4)
    return phones


def run_backlog():
    """100,000 messages to 20 workers become overdue, while another worker raises alarms."""
    install_clock()
    advance_to_hour(5)
    create_network(2)
    dispatcher = Daemon("dispatcher", java_options=get_service_java_options(2048))
    dispatcher.start_daemon()
    *phones, visitor = connect_phones(dispatcher, PhoneHost("1g"), 21)
    dispatcher.execute_batch("/v1/messages", [
        {"to": phones[number % len(phones)].name, "text": f"Task {number}: {' '.join(random.choices(WORDS, k=60))}"[:210]} for number in range(100_000)])
    with StallMonitor(dispatcher) as monitor:
        for step in range(6):
            visitor.send_message("dispatcher", f"Alarm {step}", alarm=True)
            advance_clock(6 * HOUR_SECONDS, waits=False)
            visitor.visit_daemon(dispatcher, 10, 1)
            wait_until_idle(dispatcher)
    print_progress(f"{len(dispatcher.receive_texts())} of 6 alarms; {monitor}")


CASES = {"roll-out": run_roll_out, "supervisor": run_supervisor, "full-store": run_full_store, "team": run_team, "backlog": run_backlog}

if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1] not in CASES:
        sys.exit(__doc__)
    CASES[sys.argv[1]](*sys.argv[2:])
