package many

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"strings"

	"hustings/internal/party/board"
	"hustings/internal/protocol/election"
	"hustings/internal/rehearsal/faultymixer"
	"hustings/internal/rehearsal/liar"
	"hustings/internal/server/node"
	"hustings/internal/standing/daemon"
	"hustings/internal/standing/ledger"
	"hustings/internal/transport/addressbook"
	"hustings/internal/util/durable"
	"hustings/web"
)

// This file is what runs in a group's folder in place of 'hustings group', if a fault needs more than signals.

// The subcommands of "hustings rehearse" that call Group.Run and RunProcess.
const (
	GroupCommand   = "faulty-group"
	ProcessCommand = "faulty-process"
)

// withholdFolder is in a group's folder, and its mixers serve no chunk while it holds a file.
const withholdFolder = "withhold"

// A Group is a group's real server, whose processes a rehearsal can cut off or command.
type Group struct {
	daemon.Config
	// Supervisor, if set, is the port on loopback at which its replicas or mixers take orders.
	Supervisor string
}

// Run is 'hustings group', but gives each node an address book in which each PEER=PROXY of detours is replaced.
func (g Group) Run(ctx context.Context, program string, detours []string) error {
	l, err := ledger.Open(ctx, ".")
	if err != nil {
		return err
	}
	lab, err := os.Executable()
	if err != nil {
		return err
	}
	g.Page, g.Log = web.Hash(), slog.New(slog.NewJSONHandler(os.Stderr, nil))
	g.Command = func(name string, role election.Role) *exec.Cmd {
		command := []string{program, "group", "process"}
		if g.Supervisor != "" && (role == election.Board || role == election.Mixer) {
			command = []string{lab, "rehearse", ProcessCommand, g.Supervisor}
		}
		cmd := exec.Command(command[0], append(command[1:], name, string(role))...) //nolint:noctx // It ends with its standard input.
		if role != daemon.Publisher && role != daemon.Reader {
			cmd.Err = divert(daemon.Files(name, role).Network, detours)
		}
		return cmd
	}
	node.TuneServer(ctx)
	return daemon.Run(ctx, l, g.Config)
}

func divert(path string, detours []string) error {
	book, err := addressbook.ReadNetwork(path)
	if err != nil {
		return err
	}
	for who, address := range book.Nodes {
		for _, detour := range detours {
			if through, found := strings.CutPrefix(detour, book.Nodes[who].Peer+"="); found {
				address.Peer = through
			}
		}
		book.Nodes[who] = address
	}
	return durable.WriteFile(path, book.Bytes(), 0o600)
}

// A hello is the first line from a node to its supervisor, who answers with a stray entry for that election or round. Prompts follow.
type hello struct {
	Manifest []byte
	Replicas []string
}

// RunProcess is 'hustings group process' for a replica or a mixer. Its node in the call, and that in each round, takes orders on a connection of its own.
func RunProcess(ctx context.Context, supervisor, name string, role election.Role) error {
	supervised := func(ctx context.Context, n *node.Node, run func(stray []byte, answers io.Reader, prompts io.Writer) error) error {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(loopback, supervisor))
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })() // That ends the wait for an answer.
		if err := json.NewEncoder(conn).Encode(hello{n.Election.Bytes, n.Network.URLs(n.Election, election.Board)}); err != nil {
			return err
		}
		answers := bufio.NewReader(conn)
		line, err := answers.ReadBytes('\n')
		var stray []byte
		if err == nil {
			err = json.Unmarshal(line, &stray)
		}
		if err != nil {
			return err
		}
		return run(stray, answers, conn)
	}
	roles := daemon.Roles{
		Replica: func(ctx context.Context, n *node.Node, options board.Options) error {
			return supervised(ctx, n, func(stray []byte, orders io.Reader, prompts io.Writer) error {
				replica := &liar.Replica{OwnStray: stray}
				go replica.Obey(ctx, orders, prompts)
				return replica.RunWith(ctx, n, options)
			})
		},
		Mixer: func(ctx context.Context, n *node.Node) error {
			return supervised(ctx, n, func(_ []byte, answers io.Reader, prompts io.Writer) error {
				return faultymixer.Run(ctx, n, withholdFolder, answers, prompts)
			})
		},
	}
	node.TuneServer(ctx)
	return roles.RunNode(daemon.Lifeline(ctx), name, role, slog.New(slog.NewJSONHandler(os.Stderr, nil)).With("call", name, "role", role))
}
