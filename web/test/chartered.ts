/** A secretary and five groups' standing servers, set up with the commands of docs/charter.md. */
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { promisify } from "node:util";
import { PROGRAM } from "./cluster.ts";
import { until } from "./engines.ts";
import { BACKUP, Folders, freeAddress } from "./folders.ts";
import { startMail } from "./mail.ts";

const ROLES = {
  Society: ["registrar", "board", "issuer", "mixer"],
  Scrutineer: ["registrar", "board", "issuer", "mixer"],
  Guild: ["board", "issuer", "mixer"],
  Bank: ["board", "issuer", "intake", "mixer"],
  College: ["board", "issuer", "intake", "mixer"],
};

export type Group = keyof typeof ROLES;

const GROUPS = Object.keys(ROLES) as Group[];
const REGISTRARS = GROUPS.filter((group) => ROLES[group].includes("registrar"));

const freeUrl = async () => `http://${await freeAddress()}`;

export class Chartered extends Folders<Group | "secretary"> {
  /** The URL at which each group serves members. */
  readonly urls = new Map<Group, string>();
  private readonly servers = new Map<Group, { kill: () => void }>();
  private mail?: Awaited<ReturnType<typeof startMail>>;

  constructor() {
    super(["secretary", ...GROUPS]);
  }

  /** Founds a charter with the offices in some TOML and a member list, and returns once every group's server runs. */
  async found(offices: string, members: string): Promise<void> {
    const mail = (this.mail = await startMail());
    const head = 'version = 1\ntitle = "Harbourline"\nballots_only = ["Bank", "College"]\n';
    this.write("secretary/charter.toml", [head, ...(await Promise.all(GROUPS.map(this.table))), offices].join("\n"));
    this.write("members.csv", members);
    mkdirSync(join(this.dir, "journals"));
    const setup = this.start("secretary", ["charter", "setup", "--address", await freeAddress(), ...BACKUP]);
    await setup.says(/Waiting for their cards/);
    const invitations = this.read("secretary/setup/groups.txt").match(/hustings-2\/\S+/g) ?? [];
    const journal = ["--journal", join(this.dir, "journals")];
    const joins = GROUPS.map((group, i) =>
      this.start(group, ["group", "join", invitations[i] ?? "", ...BACKUP, ...journal]),
    );
    const fingerprint = await setup.says(/(?<=Fingerprint +)\S{39}/);
    for (const joining of joins) joining.type(fingerprint);
    for (const joining of joins) await joining.ends();
    for (const group of REGISTRARS) await this.run(group, "group", "import", "../members.csv");
    for (const group of GROUPS) {
      const flags = REGISTRARS.includes(group) ? [...mail.flags, "--rate", "100"] : [];
      this.servers.set(group, this.start(group, ["group", ...flags]));
    }
    await setup.ends();
  }

  /** Waits for a member's letters, and returns the link in each. */
  async linksTo(address: string): Promise<string[]> {
    const links = () => this.mail?.linksTo(address) ?? [];
    await until(`the letters to ${address}`, () => Promise.resolve(links().length >= REGISTRARS.length));
    return links();
  }

  /** Has the first registrar replace a member's code in an election, and returns the link in the new letter. */
  async reissue(election: string, member: number): Promise<string> {
    const [address, cwd] = [
      `member${member}@members.example`,
      join(this.dir, "Society/elections", election, "registrar"),
    ];
    for (const step of [
      ["reissue", "--yes", `${member}`],
      ["send", ...(this.mail?.flags ?? [])],
    ])
      await promisify(execFile)(PROGRAM, ["roll", ...step], { cwd });
    return (await this.linksTo(address)).at(-1) ?? "";
  }

  /** Ends a group's server as a crash would. Its processes end with it. */
  kill(group: Group): void {
    (this.servers.get(group) ?? assert.fail(`${group} has no server`)).kill();
  }

  override async stop(): Promise<void> {
    await super.stop();
    this.mail?.stop();
  }

  private readonly table = async (name: Group): Promise<string> => {
    const [roles, url] = [ROLES[name], await freeUrl()];
    this.urls.set(name, url);
    const ballots = roles.includes("intake") && { ballot_url: await freeUrl() };
    const fields = Object.entries({ name, roles, url, ...ballots, peer: await freeAddress() });
    return ["[[group]]", ...fields.map(([key, value]) => `${key} = ${JSON.stringify(value)}`), ""].join("\n");
  };
}
