/** The settings that the form offers. The file may hold others, which the form leaves as they are. */
import type { Value, Values } from "./api.ts";

/** Each value, with the words for it. */
export type Choices = Readonly<Record<string, string>>;

export interface Setting {
  readonly name: string;
  readonly label: string;
  readonly kind:
    "line" | "text" | "lines" | "number" | "time" | "yes" | "one" | "some" | "picture" | "sheet" | "members";
  readonly hint?: string;
  readonly choices?: Choices;
}

/** A list of tables, such as the contests. */
export interface List {
  readonly name: string;
  readonly title: string;
  readonly noun: string;
  readonly hint?: string;
  /** What a new table starts with. */
  readonly fresh: Readonly<Record<string, Value>>;
  readonly form: (table: Values) => Form;
}

export interface Form {
  readonly settings: readonly Setting[];
  /** Those that few elections need. */
  readonly more?: readonly Setting[];
  readonly lists?: readonly List[];
  /** Settings that belong together, and stay folded until they are needed. */
  readonly parts?: readonly (Form & { readonly title: string; readonly hint: string })[];
}

/** What a charter lets an office do. An election with no charter may do all of it, and names its own groups. */
export interface Powers {
  readonly classes?: boolean;
  readonly shortest_poll_seconds: number;
}

export const textOf = (value: unknown) => (typeof value === "string" || typeof value === "number" ? `${value}` : "");

/** Returns a setting whose name may lead into a table, as `paper/return_address` does. */
export const valueAt = (values: Values, name: string) =>
  name.split("/").reduce<unknown>((table, key) => (Object(table) as Values)[key], values);

const itemsOf = (value: unknown): unknown[] => (Array.isArray(value) ? value : []);

export const textsOf = (value: unknown) => itemsOf(value).map(textOf);

export const tablesOf = (value: unknown) => itemsOf(value).map((item) => Object(item) as Values);

function choicesOf(tables: readonly Values[], key: string, label = key): Choices {
  const named = tables.filter((table) => textOf(table[key]));
  return Object.fromEntries(named.map((table) => [textOf(table[key]), textOf(table[label]) || textOf(table[key])]));
}

function freshId(tables: unknown, stem: string): string {
  const taken = tablesOf(tables).map(({ id }) => id);
  let number = taken.length + 1;
  while (taken.includes(`${stem}-${number}`)) number++;
  return `${stem}-${number}`;
}

const RULES: Choices = {
  "scottish-stv": "Rank the candidates: Scottish STV",
  meek: "Rank the candidates: Meek STV",
  ers97: "Rank the candidates: ERS97 STV",
  approval: "Tick up to one candidate for each seat",
  motion: "A motion: for, against or abstain",
};

const ROLES: Choices = {
  registrar: "Registrar",
  board: "Replica of the board",
  issuer: "Issuer",
  intake: "Intake node",
  mixer: "Mixer",
  custodian: "Custodian",
  chair: "Chair of the meeting",
};

const MOTION: readonly Setting[] = [
  { name: "majority", label: "Special majority", kind: "line", hint: "Such as 2/3 of the votes for and against." },
  { name: "quorum", label: "Quorum", kind: "line", hint: "The members who must take part, such as 100 or 10%." },
];

const CHAIR: Setting = { name: "chair_decides", label: "Add the answer “The chair decides”", kind: "yes" };

const SEATS: readonly Setting[] = [
  { name: "seats", label: "Seats", kind: "number" },
  { name: "shuffle", label: "Show each member the candidates in an order of their own", kind: "yes" },
];

const OWN_RULES: readonly Setting[] = [
  { name: "reopen", label: "Add “Re-open nominations”", kind: "yes" },
  { name: "declare_ties", label: "Declare a tie for the last seat, and draw no lot", kind: "yes" },
  { name: "least_marks", label: "Fewest marks", kind: "number" },
  { name: "most_marks", label: "Most marks", kind: "number" },
];

function candidates(contest: Values, name: "candidate" | "option"): List {
  const settings: Setting[] = [
    { name: "name", label: "Name", kind: "line" },
    { name: "statement", label: "Statement", kind: "text" },
    { name: "photo", label: "Photograph", kind: "picture" },
    { name: "tags", label: "Counts towards", kind: "some", choices: choicesOf(tablesOf(contest.limit), "tag") },
  ];
  const title = name === "option" ? "Options" : "Candidates";
  const hint = name === "option" ? "A question with several answers has these in place of candidates." : undefined;
  return { name, noun: name, title, hint, fresh: { name: "" }, form: () => ({ settings }) };
}

const LIMITS: List = {
  name: "limit",
  title: "Reserved seats",
  noun: "limit",
  hint: "A limit keeps some seats for a kind of candidate, or caps theirs. Then tick “Counts towards” under each such candidate.",
  fresh: { tag: "" },
  form: () => ({
    settings: [
      { name: "tag", label: "Kind of candidate", kind: "line", hint: "Such as Under 30." },
      { name: "least", label: "Fewest they win", kind: "number" },
      { name: "most", label: "Most they win", kind: "number" },
    ],
  }),
};

/** What does not fit stays in view while it has a value, so that it can be cleared. */
const fitting =
  (table: Values) =>
  <Part extends Setting | List>(fits: boolean, parts: readonly Part[]) =>
    parts.filter(({ name }) => fits || valueAt(table, name) !== undefined);

function contestForm(file: Values, contest: Values, powers?: Powers): Form {
  const motion = contest.rule === "motion";
  const when = fitting(contest);
  const classes = choicesOf(tablesOf(file.class), "id", "title");
  const contests = tablesOf(file.contest);
  const earlier = contests.slice(0, contests.indexOf(contest)).filter(({ rule }) => rule !== "motion");
  const answers = motion
    ? { For: "For", Against: "Against" }
    : choicesOf(tablesOf(contest.option ?? contest.candidate), "name");
  return {
    settings: [
      { name: "title", label: "Title", kind: "line" },
      { name: "rule", label: "How members vote", kind: "one", choices: RULES },
      { name: "text", label: motion ? "Wording" : "Explanation", kind: "text" },
      ...when(!motion, SEATS),
      ...when(motion, MOTION),
      ...when(motion && !powers, [CHAIR]),
      { name: "classes", label: "Only for", kind: "some", choices: classes, hint: "With no tick, everyone votes." },
    ],
    more: [
      { name: "id", label: "Short name", kind: "line", hint: "For commands and the names of files." },
      ...when(!motion, OWN_RULES),
      ...when<Setting>(!motion, [
        {
          name: "without_winners_of",
          label: "Leave out the winners of",
          kind: "some",
          choices: choicesOf(earlier, "id", "title"),
        },
      ]),
      {
        name: "recommended",
        label: "What a quick vote marks",
        kind: "some",
        choices: answers,
        hint: "Tick in order of rank, and only if your rules allow a recommendation.",
      },
    ],
    lists: [
      ...when(!motion && !contest.option, [candidates(contest, "candidate")]),
      ...when(!motion && !contest.candidate, [candidates(contest, "option")]),
      ...when(!motion, [LIMITS]),
    ],
  };
}

const CLASS: Form = {
  settings: [
    { name: "title", label: "Title", kind: "line" },
    { name: "id", label: "Name in the member list", kind: "line" },
    { name: "weight", label: "Votes for each member", kind: "number", hint: "Empty means one." },
    { name: "open_votes", label: "Allow under 20 members, whose votes may then not be secret", kind: "yes" },
  ],
};

const GROUP: Form = {
  settings: [
    { name: "name", label: "Name", kind: "line" },
    { name: "roles", label: "Roles", kind: "some", choices: ROLES },
  ],
};

const CONSTITUENCIES = {
  title: "Constituencies",
  hint: "Where branches or wards each have their own contests, list those in a spreadsheet, saved as CSV.",
  settings: [
    {
      name: "constituencies/file",
      label: "Spreadsheet of candidates",
      kind: "sheet",
      hint: "It has a row for each candidate, under the headings constituency, contest, rule, seats, name and statement.",
    },
    {
      name: "constituencies/columns",
      label: "Columns of the member list that choose constituencies",
      kind: "lines",
      hint: "One on each line, such as Branch.",
    },
    {
      name: "constituencies/members",
      label: "Member list",
      kind: "members",
      hint: "It needs a row for each member who can vote, and only those columns. Leave out names and addresses.",
    },
  ],
  more: [
    { name: "constituencies/may_be_empty", label: "Columns that a member may have empty", kind: "lines" },
    { name: "constituencies/ignore", label: "Columns of the spreadsheet to pass over", kind: "lines" },
    ...[...SEATS, ...OWN_RULES]
      .filter(({ kind }) => kind === "yes")
      .map((setting) => ({ ...setting, name: `constituencies/${setting.name}` })),
  ],
} as const satisfies NonNullable<Form["parts"]>[number];

const LENGTH = "Such as 90s, 5m, 2h or 14d.";

const CLOSING = {
  title: "The close and the count",
  hint: "Leave these empty, unless your rules say otherwise.",
  settings: [
    {
      name: "grace",
      label: "Time to finish for members who have begun",
      kind: "line",
      hint: `${LENGTH} Empty means 5m.`,
    },
    { name: "max_delay", label: "Most by which an outage may move the closing time", kind: "line", hint: LENGTH },
    { name: "end_by", label: "Longest that an outage may hold the poll open", kind: "line", hint: LENGTH },
    {
      name: "mixer_deadline",
      label: "Wait for a mixer that is silent",
      kind: "line",
      hint: `${LENGTH} Empty means 15m.`,
    },
  ],
} as const satisfies NonNullable<Form["parts"]>[number];

export function electionForm(file: Values, powers?: Powers): Form {
  const when = fitting(file);
  const meeting = file.meeting === true;
  const divides = powers?.classes ?? !powers;
  const intakes = tablesOf(file.group).filter(({ roles }) => textsOf(roles).includes("intake"));
  return {
    settings: [
      { name: "title", label: meeting ? "Title of the meeting" : "Title of the election", kind: "line" },
      { name: "introduction", label: "Introduction", kind: "text", hint: "Members also see it in their mail." },
      { name: "logo", label: "Logo", kind: "picture" },
      { name: "opens", label: meeting ? "Begins" : "Opens", kind: "time" },
      { name: "closes", label: meeting ? "Is expected to end" : "Closes", kind: "time" },
      ...when<Setting>(!powers?.shortest_poll_seconds && !meeting, [
        { name: "closes_by_hand", label: "The officer may stop the poll early", kind: "yes" },
      ]),
    ],
    more: [
      {
        name: "language",
        label: "Language of these texts",
        kind: "line",
        hint: "A tag such as en, es or ar. Empty means English.",
      },
      ...when<Setting>(divides, [
        {
          name: "open_votes",
          label: "Allow classes and constituencies of under 20 members, whose votes may then not be secret",
          kind: "yes",
        },
      ]),
      ...when<Setting>(!powers, [
        {
          name: "paper/return_address",
          label: "Address for paper ballots",
          kind: "text",
          hint: "With an address, members may also vote by post. Papers are attested, and not proved.",
        },
        { name: "hold_result_until", label: "Hold the result until", kind: "time" },
        { name: "max_members", label: "Most members", kind: "number", hint: "Allow twice what you expect." },
        { name: "no_custodians", label: "Do without custodians, so that any mixer can void the election", kind: "yes" },
        { name: "ballots_only", label: "Takes ballots only", kind: "some", choices: choicesOf(intakes, "name") },
      ]),
    ],
    lists: [
      ...when<List>(!meeting, [
        {
          name: "contest",
          title: "Contests",
          noun: "contest",
          fresh: { id: freshId(file.contest, "contest"), rule: "motion", title: "" },
          form: (contest) => contestForm(file, contest, powers),
        },
      ]),
      ...when<List>(divides && !file.constituencies, [
        {
          name: "class",
          title: "Classes of member",
          noun: "class",
          hint: "You need these only if members differ in what they vote on, or in how many votes they have.",
          fresh: { id: freshId(file.class, "class"), title: "" },
          form: () => CLASS,
        },
      ]),
      ...when<List>(!powers, [
        {
          name: "group",
          title: "Groups",
          noun: "group",
          hint: "These organisations run the servers and send the codes. A club needs none.",
          fresh: { name: "" },
          form: () => GROUP,
        },
      ]),
    ],
    parts: meeting ? [] : divides || file.constituencies ? [CONSTITUENCIES, CLOSING] : [CLOSING],
  };
}
