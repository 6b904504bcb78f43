// Package standing holds the servers on which groups run many elections under one charter.
//
//	founding  makes the charter, takes a group from its invitation to its folder, and founds a club
//	ledger    is a group's folder, and the facts in its journal
//	daemon    decides on calls, supervises a process for each election and role, and routes to them
//	enrol     is a registrar's standing list, and its process in one election
//	caller    is an officer's side: from an election file to an open poll
//	chair     conducts a meeting, and chairpage serves its pages
//	groupapi  is the client of a group's server, and the export of its finished elections
package standing
