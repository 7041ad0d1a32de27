/** A shipment API and its workflow, which follows the scans of a carrier. */
package example.shipments;
