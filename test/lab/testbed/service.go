package testbed

import (
	"cmp"

	"rackswarm/test/lab/network"
	"rackswarm/test/lab/scenario"
)

// ServicePath is the pair of hosts whose traffic loads one rack's uplink. Neither is a Node.
type ServicePath struct {
	Application *network.Host // in the rack
	Client      *network.Host // at the core of a site
	// Sender and Receiver are the same two hosts, in the scenario's direction.
	Sender, Receiver *network.Host
}

// addServiceHosts adds a host such as client-s1 to each site that has clients, and one such as app-s1-r1 to each rack.
func (t *Testbed) addServiceHosts() (err error) {
	service := t.Scenario.Service
	if !service.IsEnabled() {
		return nil
	}
	clients := map[string]*network.Host{}
	for _, site := range t.Network.Sites {
		if cmp.Or(service.ClientSite, site.Name) == site.Name {
			if clients[site.Name], err = t.addHost(site, "client-"+site.Name); err != nil {
				return err
			}
		}
	}
	for _, rack := range t.Network.Racks {
		if !scenario.MatchName(service.Racks, rack.Name) {
			continue
		}
		application, err := t.addHost(rack, "app-"+rack.Name)
		if err != nil {
			return err
		}
		client := clients[cmp.Or(service.ClientSite, rack.Site.Name)]
		path := ServicePath{Application: application, Client: client, Sender: client, Receiver: application}
		if service.Direction == scenario.DirectionOut {
			path.Sender, path.Receiver = application, client
		}
		t.ServicePaths = append(t.ServicePaths, path)
	}
	return nil
}
