/** Names each way in which the versions of the record differ. No other code looks at a manifest's version. */
import type { OlderCount } from "./marks.ts";

/** The version that new elections get. */
export const VERSION = 7;

/** The forms that the shuffle's proof has had. */
export type ShuffleForm = "one-band" | "bands" | "tall-bands";

export interface Rules {
  /** Members fall into classes and contests into boxes, which entries and proofs name. */
  readonly classes: boolean;
  /** The manifest has a time zone, and may have an introduction, images and words for mail. */
  readonly presentation: boolean;
  /** A motion may need a special majority or a quorum. */
  readonly thresholds: boolean;
  /** A contest may have more seats than candidates. */
  readonly unfilledSeats: boolean;
  /** Each party signs its entry in the address book. */
  readonly signedAddresses: boolean;
  /** Mixers cosign checkpoints, and a checkpoint may carry the lines of outsiders. */
  readonly witnesses: boolean;
  /** The approval names one exact roll, which only an amendment changes. */
  readonly fixedRoll: boolean;
  /** A ballot beyond the number of claims stays in the log, as evidence of forgery. */
  readonly keepsExcessBallots: boolean;
  /** The log has the kinds from 30 on, such as withdrawals, and can be extended after its last call. */
  readonly changes: boolean;

  /** The manifest says where members get the page. */
  readonly pageAddresses: boolean;
  /** A claim or ballot gives the root of its point. */
  readonly roots: boolean;
  /** Two neighbouring mixers may prove their shuffles together. */
  readonly pairs: boolean;
  /** A withdrawal or correction in the poll needs every registrar's consent. */
  readonly consent: boolean;

  /** The manifest fixes the intake nodes' URLs. */
  readonly intakeAddresses: boolean;
  /** Consent is needed from the opening on, and not only from the first ballot. */
  readonly consentFromOpening: boolean;
  /** A claim may name the deadline under which it was made. */
  readonly datedClaims: boolean;
  /** A roll entry names the draw of its slots. */
  readonly draws: boolean;
  /** A registrar's slots and reissues are limited to what every node can bear. */
  readonly boundedRoll: boolean;
  /** A shuffle's proof may be little longer than an honest one. */
  readonly boundedProofs: boolean;

  /** The manifest may give the most slots that its roll can have. */
  readonly memberLimit: boolean;
  /** The manifest may limit how long outages put off the closing time. */
  readonly maxDelay: boolean;
  /** The board has at most seven replicas, and the manifest may choose its quorum. */
  readonly boardQuorum: boolean;
  /** A claim gives the number of withdrawals and corrections that its device has seen, which must be all of them. */
  readonly claimsNameChanges: boolean;
  /** Devices ask the issuers' fronts and the intake nodes what they would otherwise ask the replicas. */
  readonly fronts: boolean;
  /** A contest may be counted by Meek or ERS97, and may have rules of its own, such as limits on its seats. */
  readonly contestRules: boolean;
  /** Outside a club, no organisation serves members both their claim and their cast. */
  readonly sides: boolean;
  /** The manifest may name pages at which members get their codes, and times for reminders. */
  readonly codePages: boolean;
  /** Each chunk of a list of ciphertexts holds one element of its rows. */
  readonly listsByColumn: boolean;
  /** A manifest may hold the result, take paper ballots or name a chair. */
  readonly seals: boolean;

  /** A replica or issuer logs each risk that its operator accepts. */
  readonly loggedRisks: boolean;
  /** A club that goes on from a copy logs new credential keys. */
  readonly restores: boolean;
  /** The registrars can drop a slot that has yet to join an approved roll. */
  readonly earlyRemovals: boolean;
  readonly olderCount: OlderCount;

  /** Replicas log their test votes, which fix the timetable, and stamped members may claim after the last call. */
  readonly loggedTests: boolean;
  /** Withdrawals and corrections end at the closing time or the stop. */
  readonly changesEndWithPoll: boolean;
  /** The log refuses to reword a motion once it holds a claim or a ballot. */
  readonly fixedMotions: boolean;
  /** Any registrar may publish attested papers, and in the end the replicas give up missing papers, or end the poll. */
  readonly timeLimits: boolean;

  /** The issuers make the keys of several classes together. */
  readonly jointKeys: boolean;
  /** The identity of an election of many classes is the hash of a head, under which a device loads only its own contests. */
  readonly sheets: boolean;
  /** A claim counts only the withdrawals and corrections that concern its class. */
  readonly ownChanges: boolean;
  /** The number of bytes in which an entry or the roll gives the index of a class or a contest. */
  readonly indexSize: number;
  /** The number of bits that a voting code spends on its class, if the election has several. */
  readonly classBits: number;
  readonly mostClasses: number;
  readonly mostContests: number;

  /** Small boxes of one width are mixed as one list. Otherwise each box is a stack of its own. */
  readonly stacks: boolean;
  /** The manifest may name each contest's constituency, and the cells of a member list that choose each class. */
  readonly constituencies: boolean;
  /** The manifest may be a meeting's, or that of one of its rounds. */
  readonly meetings: boolean;

  /** The most slots in a roll whose manifest gives no limit. */
  readonly defaultSlots: number;
  /** The most that all members may weigh together. */
  readonly mostVotes: number;

  readonly shuffleForm: ShuffleForm;
  /** The version of the result's own format. */
  readonly resultForm: number;
}

export function rulesOf(version: number): Rules {
  return {
    classes: version >= 2,
    presentation: version >= 2,
    thresholds: version >= 2,
    unfilledSeats: version >= 2,
    signedAddresses: version >= 2,
    witnesses: version >= 2,
    fixedRoll: version >= 2,
    keepsExcessBallots: version >= 2,
    changes: version >= 2,

    pageAddresses: version >= 3,
    roots: version >= 3,
    pairs: version === 3,
    consent: version >= 3,

    intakeAddresses: version >= 4,
    consentFromOpening: version >= 4,
    datedClaims: version >= 4,
    draws: version >= 4,
    boundedRoll: version >= 4,
    boundedProofs: version >= 4,

    boardQuorum: version >= 5,
    memberLimit: version >= 5,
    maxDelay: version >= 6,
    claimsNameChanges: version >= 5,
    fronts: version >= 5,
    contestRules: version >= 5,
    sides: version >= 5,
    codePages: version >= 5,
    listsByColumn: version >= 5,
    seals: version >= 5,

    loggedRisks: version >= 6,
    restores: version >= 6,
    earlyRemovals: version >= 6,
    olderCount: {
      drawsTies: version < 6,
      surplusFirst: version < 6,
      freshLots: version < 6,
      reopenExcuses: version < 6,
      drawsUnvoted: version < 7,
    },

    loggedTests: version >= 7,
    changesEndWithPoll: version >= 7,
    fixedMotions: version >= 7,
    timeLimits: version >= 7,
    constituencies: version >= 7,
    meetings: version >= 7,

    jointKeys: version >= 7,
    sheets: version >= 7,
    ownChanges: version >= 7,
    indexSize: version >= 7 ? 2 : 1,
    classBits: version >= 7 ? 13 : 8,
    mostClasses: version >= 7 ? 5000 : 256,
    mostContests: version >= 7 ? 10000 : 100,

    stacks: version >= 7,

    defaultSlots: version === 5 ? 1e8 : version >= 4 ? 2e7 : 1e9,
    mostVotes: version >= 5 ? 9e13 : 1e13,

    shuffleForm: version === 1 ? "one-band" : version === 2 ? "bands" : "tall-bands",
    resultForm: version >= 7 ? 4 : version >= 5 ? 3 : Math.min(version, 2),
  };
}
