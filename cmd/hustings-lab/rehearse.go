package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"hustings/cmd/cli"
	"hustings/internal/protocol/election"
	"hustings/internal/protocol/record"
	"hustings/internal/rehearsal"
	"hustings/internal/rehearsal/faultymixer"
	"hustings/internal/rehearsal/flood"
	"hustings/internal/rehearsal/liar"
	"hustings/internal/rehearsal/many"
	"hustings/internal/rehearsal/report"
	"hustings/internal/rehearsal/workload"
	"hustings/internal/server/node"
	"hustings/internal/transport/addressbook"
)

func newRehearseCommand() *cobra.Command {
	var (
		settings             rehearsal.Settings
		options              rehearsal.Options
		reportFile           string
		fronts, ballotFronts uint8
	)
	counts := map[election.Role]*int{}
	cmd := &cobra.Command{
		Use:   "rehearse WORKLOAD.json --dir DIR --report FILE",
		Short: "Hold a whole election with generated voters and real faults",
		Long: "Start every node as its own process on this machine, hold the election that a workload\n" +
			"describes, and check every promise against what voters and readers saw. It leaves the public\n" +
			"record in DIR/record, and what each voter sent and got back in DIR/history.jsonl.\n\n" +
			"To rehearse across machines, use the commands prepare and play.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := workload.Load(args[0])
			if err != nil {
				return err
			}
			cluster := workload.Counts{workload.Front: int(fronts), workload.BallotFront: int(ballotFronts)}
			for role, n := range counts {
				cluster[role] = *n
				if *n < 1 || *n > election.MaxParties {
					return cli.Usagef("a cluster has 1 to %d nodes in the role %s, not %d", election.MaxParties, role, *n)
				}
			}
			if settings.Balancer != "" {
				cluster[workload.Balancer] = len(cluster.Fronted())
			}
			options.Export = true
			return perform(cmd, options, reportFile, func(o rehearsal.Options) (*report.Report, error) {
				if w.UnderCharter() {
					return many.Rehearse(cmd.Context(), w, cluster, settings, o)
				}
				return rehearsal.Rehearse(cmd.Context(), w, cluster, settings, o)
			})
		},
	}
	settingsFlags(cmd, &settings)
	optionsFlags(cmd, &options, &reportFile)
	for name, role := range map[string]election.Role{
		"replicas": election.Board, "issuers": election.Issuer, "intakes": election.Intake, "mixers": election.Mixer,
	} {
		counts[role] = cmd.Flags().Int(name, workload.Standard[role], "the number of "+string(role)+" nodes")
	}
	cmd.Flags().Uint8Var(&fronts, "fronts", 0, "the `number` of claim fronts that are processes of their own, which go to the issuers in turn")
	cmd.Flags().Uint8Var(&ballotFronts, "ballot-fronts", 0, "the `number` of ballot fronts beside the intake nodes, which go to those in turn")
	cmd.AddCommand(newPrepareCommand(), newPlayCommand(), newRandomCommand(), newFaultyMixerCommand(), newLiarCommand(), newFloodCommand(), newDevicesCommand(), newFaultyGroupCommand(), newFaultyProcessCommand())
	return cmd
}

const maxBalancerSize = 64 << 10

func settingsFlags(cmd *cobra.Command, s *rehearsal.Settings) {
	*s = rehearsal.DefaultSettings
	flags := cmd.Flags()
	flags.Func("suite", "the groups: production (the default), or the INSECURE test-small", func(suite string) error {
		s.Suite = suite
		if suite != election.Production && suite != election.TestSmall {
			return errors.New("want production or test-small")
		}
		return nil
	})
	flags.IntVar(&s.Registrars, "registrars", s.Registrars, "the number of registrars")
	flags.StringVar(&s.BoardQuorum, "board-quorum", "", "`plain` lets four of five replicas vote without the mixers (default: the strict quorum, which needs all five)")
	flags.IntVar(&s.Quorum, "quorum", 0, "the replicas that must sign a receipt (default: a majority)")
	flags.DurationVar(&s.MixerDeadline, "mixer-deadline", 0, "how long a silent mixer keeps its turn (default: a minute, and more for long lists)")
	flags.DurationVar(&s.Patience, "patience", 0, "how long the log may stand still before the run fails (default: 5 minutes, and more for long lists)")
	// --fresh-tls makes voters cost what real ones do: a handshake is 60% of an intake node's time. It is off since the generators then need more
	// cores too. Turn it on to size servers. See journal/voting/cost-per-voter.md.
	flags.BoolVar(&s.FreshTLS, "fresh-tls", false, "use TLS with every server, on connections that no two voters share")
	flags.Float64Var(&s.NewDevices, "new-devices", s.NewDevices, "the `share` of voters who start at the link in their letter, with an empty cache")
	// --page-elsewhere spares the fronts 86 KB of the 100 that they send a device. It is off since most elections have no content network. Turn it
	// on to size fronts that stand behind one. See journal/voting/cheap-devices.md.
	flags.BoolVar(&s.PageElsewhere, "page-elsewhere", false, "leave out the request for the page itself, as if a content network answered it")
	flags.Uint16Var(&s.ReadRate, "read-rate", 0, "the `MiB` a second to give issuers and their fronts under that flag (default: theirs, which suits a link of 1 Gbit/s)")
	// --balancer takes a paused front out of use within 0.5 s, where a member would try a spare link after 3 s. It is off since it needs
	// HAProxy. Turn it on to rehearse faults of fronts. See journal/voting/cheap-devices.md.
	flags.Func("balancer", "put HAProxy before each party's fronts, with the settings in this `file`, such as proxy/haproxy.cfg", func(path string) error {
		text, err := record.ReadFile(path, maxBalancerSize)
		s.Balancer = string(text)
		return err
	})
	// --downloads shows whether readers slow voters, and is off since a workload describes voters alone. Turn it on to choose --read-rate. See journal/voting/floods.md.
	flags.IntVar(&s.Downloads, "downloads", 0, "the number of readers who download the log while the poll is open")
}

func optionsFlags(cmd *cobra.Command, o *rehearsal.Options, reportFile *string) {
	flags := cmd.Flags()
	flags.StringVar(&o.Dir, "dir", "", "the `folder` for the nodes' data, the history and the record")
	flags.StringVar(reportFile, "report", "", "the `file` for the report (default: report.json in the folder)")
	// --save saves the poll's time in each later run: one from a saved poll of a million voters took 29 s on test-small. It is off since it gives
	// no result. Turn it on to mix one poll under many faults. See journal/testing/rehearsal.md.
	flags.BoolVar(&o.Save, "save", false, "stop before the close, so that --from can mix this poll again and again")
	flags.StringVar(&o.From, "from", "", "copy the poll saved in this `folder`, and only close and mix it")
	// --cores makes one machine's roles stand for separate machines, so that a crowd at the fronts cannot slow the replicas. It is off since it
	// needs taskset, and leaves cores idle. Turn it on to measure overload. See journal/voting/cheap-devices.md.
	flags.Var(&o.Cores, "cores", "hold a role, a node, the voters or the checker to some cores, such as board=0-3; may be repeated")
	cli.Require(cmd, "dir")
	cmd.MarkFlagsMutuallyExclusive("save", "from")
}

// withProgram gives options the program that runs the nodes, and progress messages on standard error.
func withProgram(cmd *cobra.Command, o rehearsal.Options) (_ rehearsal.Options, err error) {
	began := time.Now()
	o.Logf = func(format string, args ...any) {
		fmt.Fprintf(cmd.ErrOrStderr(), "%6.1fs  %s\n", time.Since(began).Seconds(), fmt.Sprintf(format, args...))
	}
	o.Program, err = cli.Sibling("hustings")
	return o, err
}

// perform runs a rehearsal, and writes its report if this machine has one.
func perform(cmd *cobra.Command, o rehearsal.Options, reportFile string, run func(rehearsal.Options) (*report.Report, error)) error {
	o, err := withProgram(cmd, o)
	if err != nil {
		return err
	}
	if reportFile == "" {
		reportFile = filepath.Join(o.Dir, "report.json")
	}
	if err := os.MkdirAll(filepath.Dir(reportFile), 0o700); err != nil {
		return err
	}
	// An earlier run's report must not pass for that of one that is interrupted.
	if info, err := os.Stat(reportFile); err == nil && info.Mode().IsRegular() {
		if err := os.Truncate(reportFile, 0); err != nil {
			return err
		}
	}
	r, err := run(o)
	if err != nil || r == nil {
		return err
	}
	r.Summarise(cmd.ErrOrStderr())
	if err := r.Write(reportFile); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(o.Dir, "mix.txt"), []byte(r.MixTimeline()), 0o600); err != nil {
		return err
	}
	if !r.OK {
		return cli.WithHint(errors.New("the rehearsal failed"), "the report is "+reportFile+", and the nodes' logs are under "+o.Dir)
	}
	return nil
}

func newPrepareCommand() *cobra.Command {
	var (
		settings       rehearsal.Settings
		hostsFile, dir string
		port           int
	)
	cmd := &cobra.Command{
		Use:   "prepare WORKLOAD.json --hosts FILE --plan DIR",
		Short: "Make the keys, manifest and address book of a rehearsal across machines",
		Long: "Each line of the hosts file has a host's name or address, then its parts: any of board, issuer,\n" +
			"intake, mixer, front, ballot-front, balancer, voters, checker, downloads and nginx. Copy the plan's\n" +
			"folder to every host, and run 'hustings rehearse play' on each. A plan serves for one election.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := workload.Load(args[0])
			if err != nil {
				return err
			}
			text, err := record.ReadFile(hostsFile, addressbook.MaxNetworkSize)
			if err != nil {
				return err
			}
			machines, err := rehearsal.ParseHosts(string(text))
			if err != nil {
				return fmt.Errorf("%s: %w", hostsFile, err)
			}
			if w.UnderCharter() {
				_, err := many.Prepare(dir, w, machines, settings, rehearsal.PortsFrom(port))
				return err
			}
			plan, err := rehearsal.Prepare(dir, w, machines, settings, rehearsal.PortsFrom(port))
			if err != nil {
				return err
			}
			_, err = fmt.Fprint(cmd.ErrOrStderr(), plan.Needs())
			return err
		},
	}
	settingsFlags(cmd, &settings)
	cmd.Flags().StringVar(&hostsFile, "hosts", "", "the `file` that lists the machines")
	cmd.Flags().StringVar(&dir, "plan", "", "the new `folder` to write")
	cmd.Flags().IntVar(&port, "first-port", 7000, "the first of the ports that the listeners take")
	cli.Require(cmd, "hosts", "plan")
	return cmd
}

func newPlayCommand() *cobra.Command {
	var (
		options    rehearsal.Options
		reportFile string
	)
	cmd := &cobra.Command{
		Use:   "play PLAN HOST --dir DIR",
		Short: "Play one machine's parts in a rehearsal across machines",
		Long: "Run the nodes, voters or checker that a plan gives to HOST, with their faults, until the\n" +
			"rehearsal ends. Machines may start in any order. The first host with voters writes the report.\n" +
			"After a power cut, run the same command again on a machine that holds only nodes.\n\n" +
			"With elections or rounds, the host with the checker writes the report, and no machine may lose power.",
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return perform(cmd, options, reportFile, func(o rehearsal.Options) (*report.Report, error) {
				if many.IsPlan(args[0]) {
					plan, err := many.LoadPlan(args[0])
					if err != nil {
						return nil, err
					}
					return many.Play(cmd.Context(), plan, args[1], o)
				}
				plan, err := rehearsal.LoadPlan(args[0])
				if err != nil {
					return nil, err
				}
				return rehearsal.Play(cmd.Context(), plan, args[1], o)
			})
		},
	}
	optionsFlags(cmd, &options, &reportFile)
	// --record keeps a record to check later, and is off since one of 6 million ballots takes gigabytes. Turn it on to try a checker.
	cmd.Flags().BoolVar(&options.Export, "record", false, "also copy the public record to DIR/record, on the machine that writes the report")
	return cmd
}

func newRandomCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "random SEED",
		Short: "Print a small workload with a random schedule of faults",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			var seed workload.Seed
			if err := json.Unmarshal([]byte(args[0]), &seed); err != nil {
				return cli.Usagef("the seed must be a whole number")
			}
			return cli.PrintJSON(cmd, workload.Random(seed))
		},
	}
}

func newFaultyMixerCommand() *cobra.Command {
	cmd := cli.NodeCommand(election.Mixer, "Run a mixer under a rehearsal's control", func(ctx context.Context, n *node.Node) error {
		return faultymixer.Run(ctx, n, faultymixer.WithholdFolder(n.DataDir), os.Stdin, os.Stdout)
	})
	cmd.Use = rehearsal.FaultyMixerCommand
	cmd.Hidden = true
	return cmd
}

func newLiarCommand() *cobra.Command {
	var replica liar.Replica
	cmd := cli.NodeCommand(election.Board, "Run a replica under a rehearsal's control", replica.Run)
	cmd.PreRun = func(cmd *cobra.Command, _ []string) { go replica.Obey(cmd.Context(), os.Stdin, os.Stdout) }
	cmd.Use = rehearsal.LiarCommand
	cmd.Hidden = true
	cmd.Flags().IntVar(&replica.ReadMiB, "read-rate", 0, "as for a replica")
	return cmd
}

func newFloodCommand() *cobra.Command {
	return &cobra.Command{
		Use:    rehearsal.FloodCommand + " PLAN FAULT NODE [CALL ROUND]",
		Short:  "Send the flood that a fault of a rehearsal describes",
		Hidden: true,
		Args:   cobra.RangeArgs(3, 5),
		RunE: func(cmd *cobra.Command, args []string) error {
			fault, badNumber := strconv.Atoi(args[1])
			who, badNode := election.ParseParty(args[2])
			if err := errors.Join(badNumber, badNode); err != nil {
				return err
			}
			sent, err := sendFlood(cmd.Context(), args, fault, who)
			if err == nil {
				fmt.Fprintf(cmd.ErrOrStderr(), "%s got %d stalled requests and %d slow reads\n", who, sent.Stalled, sent.Readers)
			}
			return err
		},
	}
}

func sendFlood(ctx context.Context, args []string, fault int, who election.Party) (sent flood.Size, err error) {
	if len(args) < 5 {
		plan, err := rehearsal.LoadPlan(args[0])
		if err != nil {
			return sent, err
		}
		return plan.Flood(ctx, fault, who)
	}
	plan, unread := many.LoadPlan(args[0])
	round, badRound := strconv.Atoi(args[4])
	if err := errors.Join(unread, badRound); err != nil {
		return sent, err
	}
	return plan.Flood(ctx, fault, who, args[3], round)
}

func newDevicesCommand() *cobra.Command {
	return &cobra.Command{
		Use:    rehearsal.DevicesCommand + " PLAN SITE",
		Short:  "Run the voters that a rehearsal deals to this process",
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			plan, err := rehearsal.LoadPlan(args[0])
			if err != nil {
				return err
			}
			return plan.RunDevices(cmd.Context(), args[1])
		},
	}
}

func newFaultyGroupCommand() *cobra.Command {
	var g many.Group
	cmd := &cobra.Command{
		Use:    many.GroupCommand + " PROGRAM [PEER=PROXY...]",
		Short:  "Run a group's server whose nodes reach their peers through a rehearsal's proxy, or take its orders",
		Hidden: true,
		Args:   cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return g.Run(cmd.Context(), args[0], args[1:])
		},
	}
	cli.FrontFlags(cmd, &g.Front)
	cli.PeerListenFlag(cmd, &g.PeerListen)
	cmd.Flags().StringVar(&g.Supervisor, "supervisor", "", "the `port` on loopback at which a replica or a mixer takes orders")
	return cmd
}

func newFaultyProcessCommand() *cobra.Command {
	return &cobra.Command{
		Use:    many.ProcessCommand + " PORT NAME ROLE",
		Short:  "Run a group's replica or mixer in one call, under a rehearsal's control",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			return many.RunProcess(cmd.Context(), args[0], args[1], election.Role(args[2]))
		},
	}
}
