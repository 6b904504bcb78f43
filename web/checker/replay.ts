/** Goes through the log's entries in order (A6 to A8), and leaves the votes' cryptography to the workers. */
import type { BlobName, Entry } from "../protocol/entry.ts";
import type { JointKeys } from "../protocol/keys.ts";
import { partyName, type Election } from "../protocol/manifest.ts";
import { Fault, within } from "./fault.ts";
import { Log } from "./log.ts";
import { middleOf, partnerOf } from "./mix.ts";
import type { RecordCopy } from "./record.ts";
import type { Progress } from "./report.ts";
import { earliest, encodeKeys, type FalseVote, type Vote } from "./votes.ts";
import type { Workers } from "./workers.ts";

/** The fewest and the most votes whose equations are added up in one job. */
const JOB_SIZE = [64, 1024] as const;

interface Replay {
  readonly record: RecordCopy;
  readonly election: Election;
  /** The bytes of its manifest. */
  readonly manifest: Uint8Array;
  readonly workers: Workers;
  readonly onProgress: (progress: Progress) => void;
}

/** Checks the files of the blobs that an entry names, apart from a roll's. */
async function readBlobs({ record, election }: Replay, entry: Entry): Promise<void> {
  if ("output" in entry) {
    const partner = partnerOf(election, entry);
    if (partner) await record.has(middleOf(election, entry));
    if (partner !== "first") await record.blob(entry.output);
  }
  for (const blob of otherBlobsOf(entry)) await record.blob(blob);
}

function otherBlobsOf(entry: Entry): BlobName[] {
  if ("output" in entry) return [entry.proof];
  if ("middle" in entry) return [entry.middle];
  if ("shares" in entry) return [entry.shares];
  return "plaintexts" in entry ? [entry.plaintexts] : "image" in entry ? [entry.image] : [];
}

async function checkVotes({ manifest, workers, onProgress }: Replay, byClass: Map<JointKeys, Vote[]>): Promise<void> {
  const jobs = [...byClass].flatMap(([keys, all]) => {
    const common = { manifest, keys: encodeKeys(keys) };
    return workers.ranges(all.length, ...JOB_SIZE).map((range) => ({ ...common, votes: all.slice(...range) }));
  });
  const found: (FalseVote | undefined)[] = [];
  const tell = () => onProgress({ step: "log", done: found.length, total: jobs.length });
  tell();
  await Promise.all(
    jobs.map((job) =>
      workers
        .run("votes", job)
        .then((vote) => found.push(vote))
        .then(tell),
    ),
  );
  const vote = earliest(found);
  if (vote) throw new Fault("A6", "board", `${vote.check}: entry ${vote.index}: ${vote.message}`);
}

export async function replay(setting: Replay, entries: readonly Uint8Array[]): Promise<Log> {
  const { record, election } = setting;
  const byClass = new Map<JointKeys, Vote[]>();
  const log = new Log(election, (keys, vote) => byClass.get(keys)?.push(vote) ?? byClass.set(keys, [vote]));
  try {
    for (const [index, bytes] of entries.entries()) {
      const entry = within("A6", () => log.append(bytes), "board");
      if (entry.kind === "roll") {
        const chunks = await record.blob(entry.keys);
        if (!chunks)
          throw new Fault("A8", partyName(entry.role, entry.party), `the blob of entry ${index} is malformed`);
        log.roll.supply(entry, chunks);
      }
      if (record.exhaustive) await readBlobs(setting, entry);
    }
  } finally {
    // A false vote comes before whatever stopped the loop, so its fault is the one to report.
    await checkVotes(setting, byClass);
  }
  return log;
}
