/** How a round's manifest follows from its meeting and its notice (meetings.md). */
import { equalBytes, fromUtf8, hex, join, utf8 } from "./bytes.ts";
import { kindNumber, parseEntry, verifySignatures, type Entry } from "./entry.ts";
import { citing, demand, Failure } from "./failure.ts";
import { distinct, majority } from "./lists.ts";
import {
  encodeManifest,
  loadElection,
  YEAR,
  type Card,
  type Contest,
  type Election,
  type Manifest,
} from "./manifest.ts";

/** All that the chair says about a round. */
interface Agenda {
  readonly rolls: readonly string[];
  readonly omitted?: readonly string[];
  readonly contests: readonly Contest[];
}

/** What a round adds to each of its meeting's URLs. */
export const roundPath = (number: number) => `/r/${number}`;

function parseAgenda(bytes: Uint8Array): Agenda {
  try {
    return { ...(JSON.parse(fromUtf8(bytes)) as Agenda) };
  } catch {
    throw new Failure("V2", "the agenda is not JSON");
  }
}

function checkOmission({ manifest, cards }: Election, omitted: readonly string[] = []): void {
  demand(Array.isArray(omitted), "V2", "omitted is not a list");
  const { issuer, mixer } = cards;
  const groups = [...issuer, ...mixer].map(({ name }) => name);
  const left = (role: readonly Card[]) => role.filter(({ name }) => !omitted.includes(name)).length;
  demand(omitted.length === 0 || manifest.meeting?.omission, "V3", "the meeting may omit no group");
  const known = distinct(omitted) && omitted.every((name: string) => groups.includes(name));
  demand(known, "V3", "a group is omitted twice, or has no issuer or mixer");
  demand(left(mixer) >= Math.max(mixer.length - 1, majority(mixer.length)), "V3", "too few mixers are left");
  demand(left(issuer) >= manifest.issuer_threshold, "V3", "too few issuers are left");
}

function manifestOf({ id, manifest }: Election, number: number, { rolls, omitted, contests }: Agenda): Manifest {
  const present = ({ name }: Card) => !omitted?.includes(name);
  return {
    ...manifest,
    ...{ meeting: undefined, introduction: undefined, logo: undefined, translations: undefined, mail: undefined },
    contests,
    closes: manifest.closes + YEAR,
    closes_by_hand: true,
    page: "0".repeat(64),
    intake_addresses: manifest.intake_addresses?.map((url) => url + roundPath(number)),
    issuers: manifest.issuers.filter(present),
    mixers: manifest.mixers.filter(present),
    round: { meeting: hex(id), number, rolls, omitted },
  };
}

/**
 * Returns the election that a notice begins. The chair chooses nothing of it but the agenda, and has signed all of it.
 * A checker gives `checkFurther`. A device needs none, since the replicas sign the opening of no invalid round.
 */
export function roundOf(
  meeting: Election,
  notice: Entry<"notice">,
  checkFurther?: (round: Election) => void,
): Election {
  const agenda = parseAgenda(notice.agenda);
  checkOmission(meeting, agenda.omitted);
  const round = citing("V2", () => loadElection(encodeManifest(manifestOf(meeting, notice.number, agenda))));
  citing("V2", () => checkFurther?.(round));
  const { contests, round: terms } = round.manifest;
  const canonical = JSON.stringify({ rolls: terms?.rolls, omitted: terms?.omitted, contests });
  demand(equalBytes(utf8(canonical), notice.agenda), "V2", "the agenda is not in its one encoding");
  const start = parseEntry(round, join([Uint8Array.of(kindNumber("start")), notice.start]));
  citing("V6", () => verifySignatures(round, start));
  return round;
}
