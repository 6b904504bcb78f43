/** An officer and three parties, who each give the guide's commands in a folder of their own. */
import { BACKUP, Folders, freeAddress } from "./folders.ts";

export const REGISTRARS = ["Society", "Scrutineer"] as const;
const PARTIES = [...REGISTRARS, "Outsider"] as const;
type Party = (typeof PARTIES)[number] | "officer";

export class Three extends Folders<Party> {
  constructor() {
    super(["officer", ...PARTIES]);
  }

  /** Goes from officer/election.toml and members.csv to a published roll, and returns the fingerprint and a replica's URL. */
  async setUp() {
    const officer = this.start("officer", ["officer", "setup", "--address", await freeAddress(), ...BACKUP]);
    await officer.says(/groups\.txt/);
    const joins = await Promise.all(PARTIES.map((party) => this.join(party)));
    const fingerprint = await officer.says(/(?<=Fingerprint )\S{39}/);
    for (const joining of joins) joining.type(fingerprint);
    for (const joining of joins) await joining.says(/These nodes are set up/);
    for (const joining of joins.slice(0, REGISTRARS.length))
      await joining.says(/are set up.*Members to add.*has this registrar's keys/s);
    const { nodes } = JSON.parse(this.read("officer/network.json")) as { nodes: { "board:1": { public: string } } };
    return { fingerprint, replica: nodes["board:1"].public };
  }

  /** The parties share one host here, so each role is given its own ports. */
  private async join(party: Party) {
    const invitation = RegExp(`(?<=${party}\n  ).*`).exec(this.read("officer/setup/groups.txt"))?.[0] ?? "";
    const flags =
      party === "Outsider" ? ["--public", `intake=http://${await freeAddress()}`] : ["--members", "../members.csv"];
    for (const role of ["board", "issuer"]) flags.push("--public", `${role}=http://${await freeAddress()}`);
    for (const role of ["board", "mixer"]) flags.push("--peer", `${role}=${await freeAddress()}`);
    return this.start(party, ["join", invitation, ...BACKUP, ...flags]);
  }
}
