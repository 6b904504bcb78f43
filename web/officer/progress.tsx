/** The checklist, and the turnout of each class. */
import { turnoutShare } from "../board/percent.ts";
import { sum } from "../protocol/lists.ts";
import { Code, Heading, Notice } from "../ui/parts.tsx";
import { capital, explain, type Progress, type Turnout } from "./api.ts";

/** The first row holds the headings. */
export function Table({ title, rows: [head = [], ...body] }: { title: string; rows: readonly (readonly string[])[] }) {
  return (
    <section class="card scrolls" aria-label={title} tabIndex={0}>
      <h2>{title}</h2>
      <table>
        <thead>
          <tr>
            {head.map((cell) => (
              <th key={cell} scope="col">
                {capital(cell)}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {body.map(([name, ...cells], row) => (
            <tr key={row}>
              <th scope="row">{name}</th>
              {cells.map((cell, column) => (
                <td key={column}>{cell}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </section>
  );
}

export function turnoutRows(classes: readonly Turnout[]): string[][] {
  const total = (figure: "members" | "claims" | "ballots") => sum(classes.map((each) => each[figure]));
  const all = { class: "All members", members: total("members"), claims: total("claims"), ballots: total("ballots") };
  const rows = (classes.length > 1 ? [...classes, all] : classes).map(({ class: name, members, claims, ballots }) => [
    name,
    ...[members, claims, ballots].map((figure) => figure.toLocaleString("en-GB")),
    turnoutShare("en-GB", ballots, members),
  ]);
  return [["class", "members", "began to vote", "voted online", "online turnout"], ...rows];
}

export function ProgressView({ value: progress, error }: { value?: Progress; error?: unknown }) {
  const { fingerprint, waiting, warnings, checklist, notes, turnout } = progress ?? {};
  return (
    <div class="stack">
      <Heading>Checklist and turnout</Heading>
      {!!error && <Notice tone="bad">{explain(error)}</Notice>}
      {progress && !fingerprint && !checklist && (
        <p class="lead">
          This page has found no election. Once the file is saved, run <Code>hustings officer setup</Code> or{" "}
          <Code>hustings club</Code>. If you gave either a folder, start this page with the same <Code>--dir</Code>.
        </p>
      )}
      {waiting && <p class="lead">{waiting}</p>}
      {fingerprint && (
        <p>
          Fingerprint: <Code>{fingerprint}</Code>
        </p>
      )}
      {warnings?.map((warning, i) => (
        <Notice key={i} tone="warn">
          <p class="prose">{capital(warning)}</p>
        </Notice>
      ))}
      {turnout && <Table title="Turnout" rows={turnoutRows(turnout)} />}
      {checklist && <Table title="Checklist" rows={checklist} />}
      {notes && <p class="prose">{notes}</p>}
      {turnout && <p class="muted">These figures are the servers’ word. The declaration has the checked ones.</p>}
    </div>
  );
}
